#include "router/catalogue/founder.h"

namespace framelock {

void CatalogueFounder::on_request(MonoTime now, Id from, const FoundingRequest& request,
                                  CatalogueKeeper* keeper) {
  Versions& versions = node_.versions();
  if (versions.published_number() != versions.newest().number) return;
  const bool has_it = versions.published_number() == version_after_order(request.file.follows()) &&
                      versions.published_digest() == request.file.file.digest();
  if (auto reply = has_it ? begin_era(now, request, keeper) : consider(now, from, request)) {
    reply->file = key_of(request.file.file);
    node_.call(now, from, Topic::kFoundingAnswer, *reply);
  }
}

std::optional<FoundingReply> CatalogueFounder::consider(MonoTime now, Id from,
                                                        const FoundingRequest& request) {
  Versions& versions = node_.versions();
  const std::uint64_t newest = versions.newest().number;
  if (newest > request.file.follows()) return FoundingReply{.answer = {{ApplyResult::kOvertaken, newest}}};
  const FileListing& listing = request.file.file;
  if (!fetch_ || fetching_ != key_of(listing) || (fetch_->source != from && fetch_->has_stalled(now))) {
    if (!begins_catalogue(listing.approval) || !versions.is_signed(listing))
      return FoundingReply{.answer = {{ApplyResult::kRefused, newest, {std::string(kNotSigned)}}}};
    fetch_ = versions.parts().fetch(now, from, listing.parts());
    fetching_ = key_of(listing);
  }
  if (!fetch_->is_done()) return std::nullopt;
  // A founding or an order is rare enough for this thread to put the file together.
  if (unopposed_ != fetching_) {
    const auto file = assemble(listing, fetch_->held);
    if (auto cause = file ? versions.why_unreadable(*file) : std::nullopt)
      return FoundingReply{.answer = {{ApplyResult::kRefused, newest, {*std::move(cause)}}}};
    const bool is_first = file && request.file.follows() == 0;
    if (auto objection = is_first ? versions.object_to_founding(*file) : std::nullopt)
      return FoundingReply{.answer = {{ApplyResult::kRefused, newest, {*std::move(objection)}}},
                           .last_run = versions.knows_last_file ? LastRun::kTakenFrom : LastRun::kUnknown};
    unopposed_ = fetching_;
  }
  if (request.is_agreed) {
    versions.take(now, request.version(node_.show().id));
    fetch_.reset();
  }
  return FoundingReply{.last_run = versions.knows_last_file ? LastRun::kKept : LastRun::kUnknown};
}

std::optional<FoundingReply> CatalogueFounder::begin_era(MonoTime now, const FoundingRequest& request,
                                                         CatalogueKeeper* keeper) {
  const std::uint64_t version = node_.versions().published_number();
  if (keeper == nullptr || node_.show().version != version) return FoundingReply{};
  if (keeper->is_current(now)) return FoundingReply{.answer = {{ApplyResult::kApplied, version}}};
  return FoundingReply{.ticket = keeper->member().begin_era(catalogue_era_of(version), request.era)};
}

}  // namespace framelock
