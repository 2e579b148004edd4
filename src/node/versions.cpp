#include "node/versions.h"

#include <fmt/core.h>

namespace framelock {
namespace {

/// After a round trip.
constexpr Duration kAskAgainAfter = 300ms;

}  // namespace

Versions::Versions(Node& node, Records& records) : node_(node), records_(records), parts_(node) {
  const auto record = records.get(kVersionRecord);
  auto version = record ? decode<Version>(*record) : std::nullopt;
  if (!version) return;
  newest_ = parts_.shelf().put(*version, held_);
  published_number_ = version->number;
  published_.publish(std::make_shared<const Version>(*std::move(version)));
}

const Digest& Versions::published_digest() {
  if (!published_digest_) published_digest_ = digest_of(published()->file);
  return *published_digest_;
}

void Versions::take(MonoTime now, const VersionListing& listing) {
  auto version = listing.number > newest_.number ? parts_.shelf().assemble(listing) : std::nullopt;
  if (!version) return;
  newest_ = listing;
  Parts parts;
  for (const PartName& name : listing.parts()) parts[name] = parts_.shelf().find(name);
  held_before_ = std::exchange(held_, std::move(parts));
  if (!save_ || save_->is_done()) unsaved_since_ = now;
  save_.emplace(records_, std::string(kVersionRecord), encode(*version), node_.host().port(kControlThread));
  unpublished_ = std::make_shared<const Version>(*std::move(version));
  tried_.clear();
  ask_at_ = now;
}

bool Versions::on_message(MonoTime now, const Message& message) {
  if (message.topic == Topic::kVersionRequest) {
    if (newest_.number != 0) node_.send(now, message.from, Topic::kVersion, newest_);
    return true;
  }
  auto listing = decode<VersionListing>(message.body);
  if (!listing || !listing->file.is_within_limits() ||
      (listing->proposed && !listing->proposed->is_within_limits()))
    return false;
  hear_listing(now, message.from, *std::move(listing));
  return true;
}

void Versions::hear_listing(MonoTime now, Id router, VersionListing listing) {
  if (listing.number <= newest_.number || listing.show != node_.show().id ||
      (copying_ && !copying_->fetch->has_stalled(now)))
    return;
  auto fetch = parts_.fetch(now, router, listing.parts());  // Before the last lets go of what it has got.
  copying_ = {std::move(listing), std::move(fetch)};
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

/// The nearest first, and then each of the others in turn.
std::optional<Id> Versions::choose_source(MonoTime now) {
  std::erase_if(ahead_, [&](Id router) { return node_.link(now, router).versions.held <= newest_.number; });
  if (ahead_.empty()) return std::nullopt;
  if (std::ranges::includes(tried_, ahead_)) tried_.clear();
  const Id source = std::ranges::min(ahead_, {}, [&](Id router) {
    return std::pair(tried_.contains(router), node_.link(now, router).delay);
  });
  tried_.insert(source);
  return source;
}

MonoTime Versions::publish(MonoTime now) {
  if (!unpublished_) return kNever;
  if (!save_->is_done() && now < unsaved_since_ + kSavePatience) return unsaved_since_ + kSavePatience;
  const VersionPtr version = std::exchange(unpublished_, nullptr);
  published_number_ = version->number;
  published_digest_.reset();
  published_.publish(version);
  on_version(version);
  return kNever;
}

void Versions::add_status(MonoTime now, Status& status) const {
  status.add("show_version", {}, static_cast<double>(node_.show().version));
  if (save_ && !save_->is_done() && now > unsaved_since_ + kSavePatience) {
    status.alarm("show_unsaved", node_.self().name,
                 fmt::format("Version {} of the show is not on this node's disk. It is being tried again.",
                             newest_.number));
  }
}

}  // namespace framelock
