#include "receiver/twin_search.h"

#include <gmock/gmock.h>

namespace framelock::twin_search {
namespace {

constexpr FrameNumber kNow = 100;

std::uint32_t packets_of(FrameNumber picture, std::uint32_t content) {
  return content + static_cast<std::uint32_t>(picture % 7) + 1;
}

/// The product's TwinAgreement, used as ReceiverWorker uses it.
struct NewRules {
  using Note = TwinNote;
  struct Running;

  bool is_sound = false;
  TwinMemory memory;
  /// Of a picture: the content of the last one. Of sound: whether the last frame was more than silence.
  std::uint32_t shown = 0;

  auto operator<=>(const NewRules&) const = default;
  NewRules restarted() const { return {is_sound}; }
  FrameNumber last_played_picture() const { return memory.last_picture; }
  Note note(FrameNumber frame) const { return TwinAgreement(!is_sound, memory).note(frame); }
  Running start() const;

  /// The rules only compare frames with each other and with the present, and likewise counts. So states in
  /// which those stand in the same order are one, and the search comes to an end.
  static void rename_frames(FrameNumber& frame, FrameNumber& last_picture, std::array<NewRules, 2>& twins) {
    std::vector<FrameNumber*> frames{&last_picture};
    std::vector<FrameNumber*> ends;
    for (NewRules& twin : twins) {
      TwinMemory& each = twin.memory;
      frames.insert(frames.end(), {&each.last_picture, &each.newest_until});
      ends.push_back(&each.count.until);
      each.follows_on_at = each.follows_on_at == frame ? kNow : 0;
    }
    for (const auto& numbers : {frames, ends}) {
      std::set<FrameNumber> order{0};
      for (const FrameNumber* number : numbers) order.insert(*number);
      for (FrameNumber* number : numbers)
        *number =
            *number >= frame - 1 ? *number - frame + kNow : std::distance(order.begin(), order.find(*number));
    }
    std::uint32_t& one = twins[0].memory.count.next[0];
    std::uint32_t& other = twins[1].memory.count.next[0];
    std::tie(one, other) = std::pair(one > other ? 10'000U : 0U, other > one ? 10'000U : 0U);
    frame = kNow;
  }
};

struct NewRules::Running {
  NewRules twin;
  TwinAgreement agreement;

  void hear_twin(const Note& note) { agreement.hear_twin(note); }
  void hear_replica(std::size_t replica, const ReplicaWord& word) { agreement.hear_replica(replica, word); }
  /// The most tempting things that could have been said of the frame before.
  void hear_stale(FrameNumber frame) {
    hear_twin({frame - 1, 0, 0, false, {frame - 1, {77}}});
    for (const std::size_t replica : {0, 1}) hear_replica(replica, {frame - 1, 0, 0, true});
  }
  std::optional<Note> warn(FrameNumber frame, Copy copy) {
    agreement.promise(frame, copy);
    return agreement.note(frame);
  }
  std::optional<Sent> play(FrameNumber frame, Copy copy) {
    using enum TwinAgreement::Verdict;
    const auto verdict = agreement.decide(frame, copy);
    if (verdict == kUnknown) return std::nullopt;
    Sent sent{.is_repeat = verdict == kRepeat, .content = verdict == kPicture ? copy.content : 0};
    if (twin.is_sound) {
      const std::optional<bool> follows_on = agreement.follow(frame);
      sent.fades_in = std::exchange(twin.shown, verdict == kPicture ? 1 : 0) == 0 || follows_on != true;
      return follows_on ? std::optional(sent) : std::nullopt;
    }
    if (verdict == kPicture) twin.shown = copy.content;
    sent.picture = agreement.memory().last_picture;
    sent.content = twin.shown;
    const auto first = agreement.number(frame, {packets_of(sent.picture, sent.content)});
    if (!first) return std::nullopt;
    sent.sequence = first->front();
    sent.follows_a_gap = sent.sequence != twin.memory.count.next.front();
    return sent;
  }
  NewRules end() const { return {twin.is_sound, agreement.memory(), twin.shown}; }
};

NewRules::Running NewRules::start() const { return {*this, TwinAgreement(!is_sound, memory)}; }

/// The rules that these replaced, in which a twin took the other for dead after three frames of silence.
struct TimeoutRules {
  enum Picture : std::uint8_t { kExpected, kGivenUp, kGivenUpAlone };
  struct Numbering {
    FrameNumber until = 0;
    FrameNumber since = 0;
    std::uint32_t next = 0;
    auto operator<=>(const Numbering&) const = default;
  };
  struct Note {
    Picture picture = kExpected;
    FrameNumber last_picture = 0;
    Numbering numbering;
    auto operator<=>(const Note&) const = default;
  };
  static constexpr int kFramesUntilAlone = 3;
  static constexpr int kFramesUntilIsolated = 10;

  bool is_sound = false;
  FrameNumber last_picture = 0;
  std::uint32_t shown = 0;
  Numbering numbering;
  int frames_without_twin = 0;
  int frames_without_replica = kFramesUntilIsolated;
  std::pair<FrameNumber, bool> last_played;
  // Of the present frame.
  std::optional<Note> twin;
  Picture mine = kExpected;
  int markers = 0;

  auto operator<=>(const TimeoutRules&) const = default;
  TimeoutRules restarted() const { return {is_sound}; }
  FrameNumber last_played_picture() const { return last_picture; }
  Note note(FrameNumber /*frame*/) const { return {mine, last_picture, numbering}; }
  TimeoutRules start() const { return *this; }
  static void rename_frames(FrameNumber& /*frame*/, FrameNumber& /*last*/,
                            std::array<TimeoutRules, 2>& /*twins*/) {}

  bool is_alone() const { return frames_without_twin >= kFramesUntilAlone; }
  void hear_twin(const Note& note) {
    frames_without_twin = 0;
    if (!twin || twin->picture == kExpected) twin = note;
  }
  void hear_replica(std::size_t /*replica*/, const ReplicaWord& word) {
    frames_without_replica = 0;
    markers += word.content == 0 ? 1 : 0;
  }
  void hear_stale(FrameNumber /*frame*/) {}
  std::optional<Note> warn(FrameNumber frame, Copy copy) {
    if (copy.content != 0) return std::nullopt;
    mine = is_alone() ? kGivenUpAlone : kGivenUp;
    return note(frame);
  }
  /// Whether to repeat. Empty for silence.
  std::optional<bool> choose(FrameNumber frame, bool has_picture) const {
    const Picture theirs = twin ? twin->picture : kExpected;
    if (mine == kGivenUpAlone) return !has_picture;
    if (theirs == kGivenUpAlone || (!twin && numbering.until != frame && !is_alone())) return std::nullopt;
    if (has_picture && mine == kExpected) return false;
    const bool has_newest = !twin || last_picture >= twin->last_picture;
    return (markers == 2 || theirs == kGivenUp) && has_newest ? std::optional(true) : std::nullopt;
  }
  std::optional<Sent> play(FrameNumber frame, Copy copy) {
    if (copy.content != 0) frames_without_replica = 0;
    const std::optional<bool> repeats = choose(frame, copy.content != 0);
    if (twin && std::tie(twin->numbering.until, numbering.since, numbering.next) >
                    std::tie(numbering.until, twin->numbering.since, twin->numbering.next))
      numbering = twin->numbering;
    if (frames_without_replica == 0 && !is_alone()) ++frames_without_twin;
    if (frames_without_replica < kFramesUntilIsolated) ++frames_without_replica;
    if (frames_without_replica == kFramesUntilIsolated) frames_without_twin = 0;
    if (!repeats) return std::nullopt;

    if (numbering.until == 0 || (!twin && numbering.until != frame)) numbering.since = frame;
    if (!*repeats) std::tie(last_picture, shown) = std::pair(frame, copy.content);
    const std::uint32_t packets = packets_of(last_picture, shown);
    const std::uint32_t first =
        numbering.next + static_cast<std::uint32_t>(frame - numbering.until) * packets;
    const bool was_sent = std::exchange(numbering.until, frame + 1) == frame;
    numbering.next = first + packets;
    if (!is_sound) return Sent{*repeats, last_picture, shown, first};
    const auto [before, was_silence] = std::exchange(last_played, {frame, *repeats});
    if (before + 1 != frame && was_sent) return std::nullopt;
    return Sent{.is_repeat = *repeats,
                .content = *repeats ? 0 : shown,
                .fades_in = before + 1 != frame || was_silence};
  }
  TimeoutRules end() const {
    return {is_sound,   last_picture, shown, numbering, frames_without_twin, frames_without_replica,
            last_played};
  }
};

class TwinSearch : public testing::TestWithParam<bool> {
 protected:
  static bool is_sound() { return GetParam(); }
};

TEST_P(TwinSearch, FindsNoUnlikeLegs) {
  const NewRules fresh{is_sound()};
  const Result result = Search<NewRules>({}).run({fresh, fresh}, kNow, 0);
  EXPECT_EQ(result.fault, "");
  RecordProperty("states", static_cast<int>(result.states));
  // Legs that were always silent would be alike too.
  using testing::Field;
  for (const bool is_repeat : {false, true})
    EXPECT_THAT(result.sent_by_both, testing::Contains(Field(&Sent::is_repeat, is_repeat)));
  EXPECT_THAT(result.sent_by_both, testing::Contains(Field(&Sent::content, 2)));
}

TEST_P(TwinSearch, FindsNothingThatSilencesAHealthyTwin) {
  const NewRules healthy{is_sound(), {kNow - 1, kNow - 1, kNow, {is_sound() ? 0 : kNow}}, 1};
  const Result result = Search<NewRules>({.first_is_healthy = true}).run({healthy, healthy}, kNow, kNow - 1);
  EXPECT_EQ(result.fault, "");
  EXPECT_FALSE(result.sent_by_both.empty());
}

TEST_P(TwinSearch, FindsUnlikeLegsUnderTimeouts) {
  const TimeoutRules steady{is_sound(), kNow - 1, 1, {kNow, 1, 500}, 0, 0, {kNow - 1, false}};
  for (const bool pictures_vary : {false, true}) {
    EXPECT_EQ(Search<TimeoutRules>({pictures_vary, false}).run({steady, steady}, kNow, kNow - 1).fault,
              "the legs differ");
  }
}

INSTANTIATE_TEST_SUITE_P(EveryFlow, TwinSearch, testing::Bool(),
                         [](const auto& each) { return each.param ? "Sound" : "Picture"; });

}  // namespace
}  // namespace framelock::twin_search
