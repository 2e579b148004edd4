#include "router/production/cut_feed.h"

namespace framelock {
namespace {

constexpr Duration kRequestLasts = 1s;

}  // namespace

void CutFeed::on_request(MonoTime now, Id carrier, const Edition& held) {
  if (edition_.process == 0) edition_.process = node_.host().random() | 1;
  Listener& listener = listeners_[carrier];
  listener.until = now + kRequestLasts;
  listener.held = held.process == edition_.process ? std::min(held.number, edition_.number) : 0;
  if (carrier != node_.self().id) node_.keep(now, carrier, Attention::kSteady);
}

void CutFeed::list_outputs(const std::map<Id, OutputCuts>& outputs) {
  const std::uint64_t edition = ++edition_.number;
  if (std::erase_if(entries_, [&](const auto& entry) { return !outputs.contains(entry.first); }) > 0)
    removed_in_ = edition;
  for (const auto& [id, output] : outputs) {
    const OutputState* state = lookup(member_.state().outputs, id);
    if (state == nullptr) continue;
    ListedOutput listed{.layers = static_cast<std::uint32_t>(state->layers()),
                        .standby = output.standby,
                        .first_frame = output.first_frame};
    for (const Cut& cut : output.cuts) {
      if (!cut.continues) listed.cuts.push_back({cut.frame, cut.cameras, cut.under});
    }
    if (Entry& entry = entries_[id]; entry.output != listed) entry = {std::move(listed), edition};
  }
}

void CutFeed::tell(MonoTime now, Id carrier, const Listener& listener) {
  CutsMessage message{id_, ++sequence_, head_, listener.held >= removed_in_ ? listener.held : 0};
  if (message.since < edition_.number) {
    for (const auto& [id, entry] : entries_) {
      if (entry.edition > message.since) message.outputs[id] = entry.output;
    }
  }
  if (carrier == node_.self().id) return node_.call(now, carrier, Topic::kCuts, message);
  node_.send(now, carrier, Topic::kCuts, message);
}

void CutFeed::poll(MonoTime now, const CutList& cut_list, std::map<CommandKey, AwaitedFrames> awaited) {
  std::erase_if(listeners_, [&](const auto& listener) { return listener.second.until < now; });
  // One that is out of the schedule takes its last word back.
  ListHead head{edition_};
  if (member_.joined()) {
    if (std::exchange(listed_, cut_list.outputs) != cut_list.outputs) list_outputs(*listed_);
    const Adoption& adoption = member_.state().adoption;
    head = {edition_,
            member_.ledger().generation.era,
            adoption.version,
            adoption.files,
            {cut_list.first, cut_list.committed, cut_list.leased},
            cut_list.holders,
            std::move(awaited)};
  }
  const bool is_news = std::exchange(head_, head) != head;
  for (auto& [carrier, listener] : listeners_) {
    if (!std::exchange(listener.is_told, true) || is_news) tell(now, carrier, listener);
  }
}

}  // namespace framelock
