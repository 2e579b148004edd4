#include "router/carrier/voters_lists.h"

#include "router/cut_settings.h"

namespace framelock {
namespace {

bool is_sound(const ListedOutput& output) {
  const auto is_sound_cut = [&](const ListedCut& cut) {
    return is_frame(cut.frame) && cut.cameras.size() >= output.layers && cut.cameras.size() <= kMaxLevels &&
           cut.under.size() <= kMaxLevels;
  };
  const auto is_sound_standby = [](const Standby& each) {
    return is_frame(each.first) && is_frame(each.backlog);
  };
  return is_frame(output.first_frame) && std::ranges::all_of(output.cuts, is_sound_cut) &&
         std::ranges::is_sorted(output.cuts, {}, &ListedCut::frame) &&
         std::ranges::all_of(output.standby, is_sound_standby);
}

bool is_sound(const CutsMessage& message) {
  const AirableFrames& airable = message.head.airable;
  const auto is_tick = [](FrameNumber tick) { return tick >= -1 && tick < kForever; };
  return is_tick(airable.first) && is_tick(airable.committed) && is_tick(airable.leased) &&
         std::ranges::all_of(message.head.files, [](const auto& file) { return is_frame(file.first); }) &&
         std::ranges::all_of(message.head.awaited,
                             [](const auto& take) { return is_frame(take.second.first); }) &&
         std::ranges::all_of(message.outputs, [](const auto& output) { return is_sound(output.second); });
}

const ListedCut* listed_at(const ListedOutput& output, FrameNumber frame) {
  const auto after = std::ranges::upper_bound(output.cuts, frame, {}, &ListedCut::frame);
  return after == output.cuts.begin() ? nullptr : &*std::prev(after);
}

/// Each is open-ended, so the earliest stands for all that are alike. They are kept in order, so that the
/// same ones make the same list.
void add_standby(std::vector<Standby>& all, const Standby& standby) {
  const auto kind = [](const Standby& each) {
    return std::tuple(each.camera, each.imminent, each.backlog == kForever);
  };
  const auto alike = std::ranges::lower_bound(all, kind(standby), {}, kind);
  if (alike == all.end() || kind(*alike) != kind(standby)) {
    all.insert(alike, standby);
  } else {
    alike->first = std::min(alike->first, standby.first);
    alike->backlog = std::min(alike->backlog, standby.backlog);
  }
}

/// The cameras that it takes off the air stay warm, for when the odd voter has left.
void dispute_from(FrameNumber frame, OutputCuts& output) {
  const auto later = std::ranges::upper_bound(output.cuts, frame, {}, &Cut::frame);
  Cut disputed{.frame = frame, .cameras = Sources(std::prev(later)->cameras.size(), kDisputedSource)};
  for (const Cut& cut : std::span(std::prev(later), output.cuts.end())) {
    for (const Id source : named_sources(cut.cameras)) add_standby(output.standby, {source, cut.frame, true});
  }
  std::erase_if(output.cuts, [&](const Cut& cut) { return cut.frame >= frame; });
  output.cuts.push_back(std::move(disputed));
}

}  // namespace

bool VotersLists::hear(MonoTime now, Id voter, CutsMessage message) {
  if (!is_sound(message)) return false;
  List& list = lists_[voter];
  const bool is_same_process = list.head.edition.process == message.head.edition.process;
  if (is_same_process && message.sequence <= list.sequence) return true;
  // It was meant for an earlier process of this router. The next request says what this one holds.
  if (message.since > (is_same_process ? list.head.edition.number : 0)) return true;
  is_settled_ &= list.head.edition == message.head.edition && list.head.files == message.head.files;
  if (message.since == 0) list.outputs.clear();
  for (auto& [id, output] : message.outputs) list.outputs[id] = std::move(output);
  list.heard = now;
  list.sequence = message.sequence;
  list.head = std::move(message.head);
  return true;
}

Edition VotersLists::held_from(Id voter) const {
  const List* list = lookup(lists_, voter);
  return list != nullptr ? list->head.edition : Edition{};
}

bool VotersLists::names_file(std::uint64_t digest) const {
  return std::ranges::any_of(merged_from_, [&](const List* list) {
    return std::ranges::any_of(list->head.files, [&](const auto& file) { return file.second == digest; });
  });
}

std::vector<const VotersLists::List*> VotersLists::current(std::uint64_t era, FrameNumber leaving) const {
  MonoTime last_heard = MonoTime::min();
  for (const auto& [voter, list] : lists_) last_heard = std::max(last_heard, list.heard);
  std::vector<const List*> lists;
  for (const auto& [voter, list] : lists_) {
    if (list.heard + kLife < last_heard || list.head.airable.committed < list.head.airable.first) continue;
    lists.push_back(&list);
    era = std::max(era, list.head.era);
  }
  std::erase_if(lists, [&](const List* list) { return list->head.era < era; });
  // One that has only just joined knows nothing of the frames that are leaving.
  std::ranges::stable_sort(lists, std::greater(), [&](const List* list) {
    const AirableFrames& airable = list->head.airable;
    return std::pair(airable.first < leaving && airable.committed >= leaving - 1, airable.committed);
  });
  return lists;
}

FrameNumber VotersLists::first_difference(const List& one, const List& other, Id output) {
  const ListedOutput* ours = lookup(one.outputs, output);
  const ListedOutput* theirs = lookup(other.outputs, output);
  // A version may make another output of the same name, or give it other sound levels.
  if (theirs == nullptr || theirs->layers != ours->layers || theirs->first_frame != ours->first_frame)
    return kForever;
  const auto differ_at = [&](FrameNumber frame) {
    const ListedCut* our_cut = listed_at(*ours, frame);
    const ListedCut* their_cut = listed_at(*theirs, frame);
    if (our_cut == nullptr || their_cut == nullptr) return false;
    if (one.head.version == other.head.version) return our_cut->cameras != their_cut->cameras;
    return !std::ranges::equal(std::span(our_cut->cameras).first(ours->layers),
                               std::span(their_cut->cameras).first(ours->layers));
  };
  const FrameNumber first = std::max(one.head.airable.first, other.head.airable.first);
  FrameNumber found = differ_at(first) ? first : kForever;
  for (const ListedOutput* each : {ours, theirs}) {
    for (const ListedCut& cut : each->cuts) {
      if (cut.frame > first && cut.frame < found && differ_at(cut.frame)) found = cut.frame;
    }
  }
  return found;
}

void VotersLists::merge_outputs(const std::vector<const List*>& lists, std::span<const ShowPtr> shows) {
  const List& leader = *lists.front();
  merged_first_ = leader.head.airable.first;
  is_settled_ = std::ranges::all_of(lists, [&](const List* list) {
    return list->head.version == leader.head.version && list->head.files == leader.head.files;
  });
  is_disputed_ = false;
  std::map<Id, OutputCuts> outputs;
  for (const auto& [id, listed] : leader.outputs) {
    // With other layers, this router's file has another output of the same name.
    const Output* own = lookup(shows.back()->outputs, id);
    if (own != nullptr && own->initial.size() != listed.layers) continue;
    OutputCuts& output = outputs[id];
    output.first_frame = listed.first_frame;
    for (const ListedCut& cut : listed.cuts)
      output.cuts.push_back({.frame = cut.frame, .cameras = cut.cameras, .under = cut.under});
    FrameNumber disputed = kForever;
    for (const List* list : lists) {
      if (const ListedOutput* theirs = lookup(list->outputs, id)) {
        for (const Standby& standby : theirs->standby) add_standby(output.standby, standby);
      }
      const FrameNumber frame = list != &leader ? first_difference(leader, *list, id) : kForever;
      is_settled_ &= frame == kForever;
      if (frame <= std::min(leader.head.airable.committed, list->head.airable.committed))
        disputed = std::min(disputed, frame);
    }
    if (disputed != kForever) dispute_from(disputed, output);
    is_disputed_ |= disputed != kForever;
    CutSettings{leader.head.files, shows}.give(id, merged_first_, kForever, output.cuts);
  }
  if (outputs != *merged_.outputs)
    merged_.outputs = std::make_shared<const std::map<Id, OutputCuts>>(std::move(outputs));
}

void VotersLists::merge(std::uint64_t era, FrameNumber leaving, std::span<const ShowPtr> shows) {
  const std::vector<const List*> lists = current(era, leaving);
  std::set<const List*> from(lists.begin(), lists.end());
  is_settled_ &= from == merged_from_;
  merged_from_ = std::move(from);
  awaited_.clear();
  if (lists.empty()) {
    // Its cameras stay warm.
    merged_ = {.outputs = merged_.outputs};
    is_disputed_ = false;
    return;
  }
  const ListHead& head = lists.front()->head;
  if (!is_settled_ || head.airable.first < merged_first_) merge_outputs(lists, shows);
  merged_.first = head.airable.first;
  merged_.committed = head.airable.committed;
  merged_.holders = head.holders;
  merged_.leased = head.airable.leased;
  for (const List* list : lists) {
    for (const auto& [name, frames] : list->head.awaited) {
      FrameNumber& first = awaited_.try_emplace(name, frames).first->second.first;
      first = std::min(first, frames.first);
    }
  }
}

}  // namespace framelock
