#include "receiver/output_merger.h"

namespace framelock {
namespace {

GrainPtr whole_copy(Merger& merger, Id flow, FrameNumber frame) {
  FrameSlot* slot = merger.find(flow, frame);
  return slot != nullptr && !slot->closed && merger.rebuild(*slot) ? slot->grain() : nullptr;
}

}  // namespace

Taken OutputMerger::take(MonoTime now, const PacketRun& run, FrameWindow window) {
  const PacketHeader& header = run.header;
  if (is_early(run)) return early_.take(now, run, window);
  if (is_leased(header.version)) return leased_.take(now, run, window);
  if (const Taken taken = committed_.take(now, run, window); taken.slot != nullptr) return taken;
  const FrameSlot* first = committed_.find(header.flow, header.frame());
  return first != nullptr && first->version != header.version ? rivals_.take(now, run, window) : Taken{};
}

void OutputMerger::sweep(FrameWindow window, const std::function<bool(Id, FrameSlot&)>& is_done) {
  committed_.sweep(window, is_done);
  rivals_.sweep(window, is_done);
  for (Merger& merger : leased_.mergers()) merger.sweep(window, is_done);
  for (Merger& merger : early_.mergers()) merger.sweep(window, is_done);
  vouched_.erase(vouched_.begin(), vouched_.lower_bound({window.first, Id{}, 0}));
  vouched_.erase(vouched_.lower_bound({window.last + 1, Id{}, 0}), vouched_.end());
}

boost::container::small_vector<GrainPtr, 2> OutputMerger::vouched(Id flow, FrameNumber frame) {
  boost::container::small_vector<GrainPtr, 2> copies;
  for (Merger& merger : early_.mergers()) {
    const FrameSlot* slot = merger.find(flow, frame);
    if (slot != nullptr && slot->grain() && vouched_.contains({frame, flow, slot->version}))
      copies.push_back(slot->grain());
  }
  return copies;
}

bool OutputMerger::has_any(Id output, FrameNumber frame) {
  return committed_.find(output, frame) != nullptr || leased_.newest(output, frame) != nullptr;
}

bool OutputMerger::has_all(const Output& output, Id flow, FrameNumber frame, bool may_decode) {
  FrameSlot* slot = committed_.find(flow, frame);
  if (slot != nullptr && (slot->closed || slot->grain() || (may_decode && committed_.rebuild(*slot))))
    return true;
  if (!vouched(flow, frame).empty()) return true;
  if (leased_.newest(flow, frame) == nullptr) return false;
  return leased_.find(flow, frame, leases_.expected(output.production, output.id, frame), may_decode) !=
         nullptr;
}

bool OutputMerger::is_settled(const Output& output, Id flow, FrameNumber frame) {
  if (const FrameSlot* slot = committed_.find(flow, frame); slot != nullptr && slot->grain()) return true;
  if (!vouched(flow, frame).empty()) return true;
  if (leased_.newest(flow, frame) == nullptr) return false;
  const std::optional<std::uint32_t> salt = leases_.expected(output.production, output.id, frame);
  return salt && leased_.find(flow, frame, salt, false) != nullptr;
}

OutputMerger::Whole OutputMerger::whole(const Output& output, Id flow, FrameNumber frame) {
  if (const GrainPtr copy = whole_copy(committed_, flow, frame)) return {copy, salt_named_by(*copy)};
  if (Merger* newest = early_.newest(flow, frame)) return {whole_copy(*newest, flow, frame), {}, true};
  if (leased_.newest(flow, frame) == nullptr) return {};
  const std::optional<std::uint32_t> salt = leases_.expected(output.production, output.id, frame);
  return {salt ? leased_.find(flow, frame, salt, true) : nullptr, salt};
}

Nack OutputMerger::nack(Id output, FrameNumber frame) {
  Merger* newest = leased_.newest(output, frame);
  if (newest == nullptr || committed_.find(output, frame) != nullptr) return committed_.nack(output, frame);
  return newest->nack(output, frame);
}

bool OutputMerger::is_disputed(const Output& output, Id flow, FrameNumber frame) {
  auto copies = vouched(flow, frame);
  if (copies.size() > 1 && sources_named_by(*copies.front()) != sources_named_by(*copies.back())) return true;
  const auto contradicts_earlier = [&](Merger& merger) {
    const GrainPtr copy = whole_copy(merger, flow, frame);
    if (!copy) return false;
    copies.push_back(copy);
    return std::ranges::any_of(copies, [&](const GrainPtr& other) {
      const bool may_be_withdrawn = is_leased(copy->version) && salt_named_by(*copy) != salt_named_by(*other);
      return !may_be_withdrawn && sources_named_by(*copy) != sources_named_by(*other);
    });
  };
  return contradicts_earlier(committed_) || contradicts_earlier(rivals_) ||
         std::ranges::any_of(leased_.mergers(), contradicts_earlier) ||
         leases_.is_disputed(output.production, output.id, frame);
}

GrainPtr OutputMerger::play(const Output& output, Id flow, FrameNumber frame) {
  if (is_disputed(output, flow, frame)) return nullptr;
  GrainPtr found = preferred(whole_copy(committed_, flow, frame), whole_copy(rivals_, flow, frame));
  for (const GrainPtr& early : vouched(flow, frame)) found = preferred(found, early);
  if ((found && !may_vary(found->version)) || leased_.newest(flow, frame) == nullptr) return found;
  const std::optional<std::uint32_t> salt = leases_.play(output.production, output.id, frame);
  return preferred(found, salt ? leased_.find(flow, frame, salt, true) : nullptr);
}

}  // namespace framelock
