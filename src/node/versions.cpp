#include "node/versions.h"

#include <fmt/core.h>

#include "show/succession.h"

namespace framelock {
namespace {

/// After a round trip.
constexpr Duration kAskAgainAfter = 300ms;
/// Putting a version together shows no progress. The largest takes well under this.
constexpr Duration kLongestReading = 15s;
/// Each word costs a probe to every peer, and nobody gives up this soon.
constexpr Duration kNotWorthTelling = 500ms;

}  // namespace

bool is_well_numbered(const VersionListing& listing) {
  const std::uint64_t first = first_version_of(listing.file.approval);
  return first <= listing.number && catalogue_era_of(first) == catalogue_era_of(listing.number) &&
         (!listing.proposed || first_version_of(listing.proposed->approval) == listing.number);
}

Versions::Versions(Node& node, Records& records) : node_(node), records_(records), parts_(node) {
  const auto record = records.get(kVersionRecord);
  auto version = record ? decode<Version>(*record) : std::nullopt;
  if (!version) return;
  newest_ = take_apart(*version, held_);
  parts_.shelf().put(held_);
  published_digest_ = newest_.file.digest();
  published_number_ = version->number;
  published_.publish(std::make_shared<const Version>(*std::move(version)));
}

bool Versions::is_signed(const FileListing& file) const {
  return is_approved(file, node_.show().id, node_.show_key());
}

void Versions::take(MonoTime now, const VersionListing& listing) {
  if (listing.number <= newest_.number) return;
  Parts parts;
  for (const PartName& name : listing.parts()) {
    parts[name] = parts_.shelf().find(name);
    if (!parts[name]) return;
  }
  newest_ = listing;
  held_before_ = std::exchange(held_, parts);
  if (!save_ || save_->is_done()) unsaved_since_ = now;
  taken_at_ = now;
  unpublished_ = std::make_shared<Latest<VersionPtr>>();
  refusal_ = std::make_shared<Latest<std::string>>();
  const auto make = [listing, parts, made = unpublished_, refusal = refusal_,
                     judge = why_unreadable]() -> std::optional<Buffer> {
    auto version = assemble(listing, parts);
    if (!version) return std::nullopt;
    std::optional<std::string> cause = judge(version->file);
    if (!cause && version->proposed) cause = judge(*version->proposed);
    if (cause) {
      refusal->publish(*cause);
      return std::nullopt;
    }
    Buffer record = encode(*version);
    made->publish(std::make_shared<const Version>(*std::move(version)));
    return record;
  };
  save_.emplace(run_aside, records_, std::string(kVersionRecord), make, node_.host().port(kControlThread));
  tried_.clear();
  ask_at_ = now;
}

void Versions::offer(MonoTime now, const VersionListing& listing, Parts parts) {
  if (!is_credible(listing)) return;
  parts_.shelf().put(parts);
  take(now, listing);
}

bool Versions::is_taking_newer(MonoTime now) const {
  const bool is_fetching = copying_ && !copying_->fetch->has_stalled(now) &&
                           copying_->fetch->progressed > copying_->began + kNotWorthTelling;
  return is_fetching || (unpublished_ && now > taken_at_ + kNotWorthTelling &&
                         now < taken_at_ + kLongestReading && refusal_->get()->empty());
}

bool Versions::on_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kVersionRequest) {
    if (newest_.number != 0) node_.send(now, message.from, Topic::kVersion, newest_);
    return true;
  }
  auto listing = decode<VersionListing>(message.body);
  return listing && hear_listing(now, message.from, *std::move(listing));
}

/// No router can make up a file, or bring back one that another has since replaced.
bool Versions::is_credible(const VersionListing& listing) const {
  // The file that it has may be from before the show's key was replaced.
  const auto is_good = [&](const FileListing& file) {
    return key_of(file) == key_of(newest_.file) || (is_within_limits(file) && is_signed(file));
  };
  return first_version_of(listing.file.approval) >= first_version_of(newest_.file.approval) &&
         is_well_numbered(listing) && is_good(listing.file) &&
         (!listing.proposed || is_good(*listing.proposed));
}

bool Versions::hear_listing(MonoTime now, Id router, VersionListing listing) {
  if (listing.number <= newest_.number || listing.show != node_.show().id ||
      (copying_ && !copying_->fetch->has_stalled(now)))
    return true;
  if (!is_credible(listing)) return false;
  auto fetch = parts_.fetch(now, router, listing.parts());  // Before the last lets go of what it has got.
  copying_ = {std::move(listing), std::move(fetch), now};
  return true;
}

MonoTime Versions::poll(MonoTime now) {
  const MonoTime copy_at = copy(now);
  return std::min({copy_at, parts_.poll(now), publish(now)});
}

MonoTime Versions::copy(MonoTime now) {
  if (copying_ && (copying_->fetch->is_done() || copying_->listing.number <= newest_.number)) {
    take(now, copying_->listing);
    copying_.reset();
  }
  if (copying_ && !copying_->fetch->has_stalled(now)) return kNever;
  if (ahead_.empty()) {
    copying_.reset();
    return kNever;
  }
  if (now < ask_at_) return ask_at_;
  const std::optional<Id> source = choose_source(now);
  if (!source) return kNever;
  node_.send(now, *source, Topic::kVersionRequest, VersionRequest{});
  return ask_at_ = now + 2 * node_.link(now, *source).delay + kAskAgainAfter;
}

/// The nearest router first, and then each of the others in turn.
std::optional<Id> Versions::choose_source(MonoTime now) {
  std::erase_if(ahead_, [&](Id router) { return node_.link(now, router).versions.held <= newest_.number; });
  if (ahead_.empty()) return std::nullopt;
  if (std::ranges::includes(tried_, ahead_)) tried_.clear();
  const Id source = std::ranges::min(ahead_, {}, [&](Id peer) {
    return std::tuple(tried_.contains(peer), node_.show().nodes.at(peer).role != Role::kRouter,
                      node_.link(now, peer).delay);
  });
  tried_.insert(source);
  return source;
}

MonoTime Versions::publish(MonoTime now) {
  if (!unpublished_) return kNever;
  if (!save_->is_done() && now < unsaved_since_ + kSavePatience) return unsaved_since_ + kSavePatience;
  const VersionPtr version = *unpublished_->get();
  if (!version) return kNever;
  unpublished_.reset();
  published_number_ = version->number;
  published_digest_ = newest_.file.digest();
  published_.publish(version);
  on_version(version);
  return kNever;
}

void Versions::add_status(MonoTime now, Status& status) const {
  status.add("show_version", {}, static_cast<double>(node_.show().version));
  status.add("show_endings_hash", {}, hash_of_endings(node_.show().token_series, node_.show().endings));
  if (const std::string cause = refusal_ ? *refusal_->get() : ""; !cause.empty()) {
    status.alarm("show_refused", node_.self().name,
                 fmt::format("This node cannot read version {} of the show, and the old one stays: {}",
                             newest_.number, cause));
  } else if (save_ && !save_->is_done() && now > unsaved_since_ + kSavePatience) {
    status.alarm("show_unsaved", node_.self().name,
                 fmt::format("Version {} of the show is not on this node's disk. It is being tried again.",
                             newest_.number));
  }
}

}  // namespace framelock
