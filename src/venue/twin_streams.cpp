#include "venue/twin_streams.h"

namespace framelock {

template <class Visit>
void TwinStreams::for_each(Visit visit) {
  std::erase_if(streams_, [&](const auto& entry) {
    const auto stream = entry.second.lock();
    if (stream) visit(entry.first, *stream);
    return !stream;
  });
}

std::shared_ptr<TwinStream> TwinStreams::open(Id flow, Essence essence) {
  const std::scoped_lock lock(mutex_);
  auto stream = std::make_shared<TwinStream>(rate_, essence, flow, tables_);
  // Until the next news it knows nothing of the twin, not even that it lacks this stream.
  stream->hear({standing_ && standing_->is_alone}, nullptr);
  streams_[flow] = stream;
  return stream;
}

void TwinStreams::set_place(bool has_twin, bool is_first) {
  const std::scoped_lock lock(mutex_);
  if (!standing_ || !has_twin) standing_ = {.is_alone = !has_twin};
  standing_->is_first = is_first;
  tables_->set_place(standing_->is_alone, is_first);
  if (!has_twin) for_each([&](Id /*flow*/, TwinStream& stream) { stream.hear(*standing_, nullptr); });
}

void TwinStreams::hear(TwinStanding standing, const std::map<Id, TwinReport>& twins) {
  const std::scoped_lock lock(mutex_);
  standing.is_alone = false;
  standing.is_first = standing_.value().is_first;
  standing_ = standing;
  tables_->hear(standing, twins);
  for_each([&](Id flow, TwinStream& stream) { stream.hear(standing, lookup(twins, flow)); });
}

std::map<Id, TwinReport> TwinStreams::reports(ShowTime now) {
  const std::scoped_lock lock(mutex_);
  std::map<Id, TwinReport> reports;
  for_each([&](Id flow, const TwinStream& stream) {
    if (auto report = stream.report(now)) reports[flow] = std::move(*report);
    stream.add_senders_to(reports);
  });
  tables_->add_to(reports);
  return reports;
}

std::set<Id> TwinStreams::where_twin_falls_short() {
  const std::scoped_lock lock(mutex_);
  std::set<Id> flows;
  for_each([&](Id flow, const TwinStream& stream) {
    if (stream.twin_falls_short()) flows.insert(flow);
  });
  return flows;
}

std::set<Id> TwinStreams::left_to_twin(ShowTime now) {
  const std::scoped_lock lock(mutex_);
  std::set<Id> flows;
  for_each([&](Id flow, const TwinStream& stream) {
    if (stream.stands_by(now)) flows.insert(flow);
  });
  return flows;
}

}  // namespace framelock
