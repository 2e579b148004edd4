#include "receiver/twin_agreement.h"

#include <algorithm>
#include <utility>

namespace framelock {

std::optional<ReplicaWord> TwinAgreement::Heard::word() const {
  const auto& [one, other] = replicas;
  if (!one || !other || has_other_replicas) return std::nullopt;
  return ReplicaWord{
      one->frame, std::max(one->content, other->content), std::max(one->last_picture, other->last_picture),
      one->twin_is_fenced && other->twin_is_fenced, one->settings == other->settings ? one->settings : 0};
}

bool TwinAgreement::Heard::is_alone() const {
  // A promise is all that a fenced twin needs to repeat.
  return !promised && word().value_or(ReplicaWord{}).twin_is_fenced;
}

bool TwinAgreement::Heard::allows(Copy copy) const {
  if (promised && promised != copy.content) return false;
  // Two encoders under one SSRC make two copies that each pass for the only one.
  if (twin && twin->holds != 0 && twin->holds != copy.content) return false;
  // Of two that differ, the greater is played.
  return !copy.may_vary || is_alone() || word().value_or(ReplicaWord{}).content == copy.content ||
         (twin && twin->promise && twin->promise <= copy.content);
}

void TwinAgreement::set_replicas(const std::array<Id, 2>& replicas) {
  const std::array<Id, 2> before = std::exchange(replicas_, replicas);
  if (before == replicas) return;
  for (auto& [frame, heard] : heard_) {
    for (std::size_t place = 0; place < replicas.size(); ++place) {
      if (before.at(place) != replicas.at(place)) heard.replicas.at(place).reset();
    }
    if (heard.twin) heard.has_other_replicas = !std::ranges::is_permutation(heard.twin->replicas, replicas);
  }
}

void TwinAgreement::hear_twin(const TwinNote& note) {
  heard_[note.frame].has_other_replicas |= !std::ranges::is_permutation(note.replicas, replicas_);
  // A frame's two notes may pass each other, and differ only in what is promised or held.
  std::optional<TwinNote>& known = heard_[note.frame].twin;
  if (!known || (!known->promise && known->holds == 0)) known = note;
}

void TwinAgreement::hear_replica(std::size_t replica, const ReplicaWord& word) {
  heard_[word.frame].replicas.at(replica) = word;
}

TwinNote TwinAgreement::note(FrameNumber frame) const {
  const Heard* heard = lookup(heard_, frame);
  return {frame,
          heard != nullptr ? heard->promised : std::nullopt,
          memory_.last_picture,
          memory_.follows_on_at == frame,
          memory_.count,
          heard != nullptr ? heard->promised_settings : 0,
          heard != nullptr ? heard->held : 0,
          replicas_};
}

bool TwinAgreement::promise(FrameNumber frame, Copy copy, Settings settings) {
  Heard& heard = heard_[frame];
  // Even if the other's promise has come, it needs this one's in return.
  if (heard.is_alone() || (copy.content != 0 && !copy.may_vary && settings.are_named)) {
    heard.held = copy.content;
    return false;
  }
  heard.promised = copy.content;
  heard.promised_settings = settings.hash;
  return true;
}

TwinAgreement::Verdict TwinAgreement::decide(FrameNumber frame, Copy copy) {
  heard_.erase(heard_.begin(), heard_.lower_bound(frame));
  const Heard& heard = heard_[frame];
  if (copy.content != 0 && heard.allows(copy)) {
    memory_.last_picture = memory_.newest_until = frame;
    return Verdict::kPicture;
  }
  if (!repeats_last_) memory_.newest_until = frame - 1;
  // A twin that has no picture may have restarted, and forgotten one that it played while this one was away.
  const bool can_trust_black = memory_.last_picture == 0 || memory_.newest_until == frame - 1;
  if (heard.twin && heard.twin->last_picture <= memory_.newest_until &&
      (heard.twin->last_picture != 0 || can_trust_black))
    memory_.newest_until = heard.twin->promise == 0U ? frame : frame - 1;
  if (const auto word = heard.word(); word && word->last_picture <= memory_.newest_until)
    memory_.newest_until = frame;
  // Even alone, it must not take the viewer back from a picture that only the other played. Black is no
  // picture.
  const bool may_be_black = memory_.last_picture == 0 && heard.is_alone();
  return memory_.newest_until == frame || may_be_black ? Verdict::kRepeat : Verdict::kUnknown;
}

bool TwinAgreement::shares(FrameNumber frame, Verdict verdict, Settings settings) {
  const Heard& heard = heard_[frame];
  if (heard.promised && heard.promised_settings != settings.hash) return false;
  if (heard.twin && heard.twin->promise && heard.twin->settings == settings.hash) return true;
  const auto word = heard.word();
  // A fenced twin has only this one's promise to go by.
  if (word && word->twin_is_fenced) return true;
  return verdict == Verdict::kPicture ? settings.are_named : word && word->settings == settings.hash;
}

std::optional<PerLayer> TwinAgreement::number(FrameNumber frame, const PerLayer& packets) {
  const Heard& heard = heard_[frame];
  if (memory_.follows_on_at != frame && !heard.twin && !heard.is_alone()) return std::nullopt;
  if (heard.twin) memory_.count = std::max(memory_.count, heard.twin->count);
  // Frames that neither sent count as if they had been this one's size, so that a decoder sees the loss.
  const auto unsent = static_cast<std::uint32_t>(frame - memory_.count.until);
  PerLayer first{};
  for (std::size_t layer = 0; layer < first.size(); ++layer) {
    first[layer] = memory_.count.next[layer] + unsent * packets[layer];
    memory_.count.next[layer] = first[layer] + packets[layer];
  }
  memory_.count.until = memory_.follows_on_at = frame + 1;
  return first;
}

std::optional<bool> TwinAgreement::follow(FrameNumber frame) {
  const Heard& heard = heard_[frame];
  // How a frame ends does not depend on how it began, so the next one is known in any case.
  if (std::exchange(memory_.follows_on_at, frame + 1) == frame) return true;
  if (heard.is_alone() || (heard.twin && !heard.twin->follows_on)) return false;
  return std::nullopt;
}

}  // namespace framelock
