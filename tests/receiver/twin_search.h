// Visits every state that a pair of twins can reach, a frame at a time.
//
// In each frame, each replica sends a picture or none, and fences either twin or neither. Each twin restarts,
// sleeps through the frame, or takes part. Each message to it is lost, comes before its warning, comes after
// that, or comes twice and out of order. Messages of older frames come too.
#pragma once

#include <boost/container_hash/hash.hpp>
#include <deque>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "receiver/twin_agreement.h"
#include "router/twin_witness.h"

namespace framelock::twin_search {

using Copy = TwinAgreement::Copy;

/// What a leg carries for one frame.
struct Sent {
  bool is_repeat = false;
  FrameNumber picture = 0;
  std::uint32_t content = 0;
  std::uint32_t sequence = 0;
  bool follows_a_gap = false;  ///< Its first sequence number does not follow the leg's last.
  bool fades_in = false;

  auto operator<=>(const Sent&) const = default;
  bool is_like(Sent other) const {
    other.follows_a_gap = follows_a_gap;
    return other == *this;
  }
};

/// The first frame of a cut in sound, with the sound that it fades from. It beats any other making, and only
/// those may vary.
inline constexpr std::uint32_t kWithFade = 3;

/// What the replicas send one twin of one frame.
struct Offer {
  std::set<std::uint32_t> contents{0};  ///< Of which the twin may get any. 0 is nothing.
  bool may_vary = false;
  std::array<std::optional<ReplicaWord>, 2> words;

  auto operator<=>(const Offer&) const = default;
};

struct Limits {
  bool pictures_vary = true;
  bool has_fences = true;
  /// The first twin never stops, is never fenced, and gets all that the replicas send in good time.
  bool first_is_healthy = false;
};

struct Result {
  std::string fault;  ///< The first that was met, or empty.
  std::size_t states = 0;
  std::set<Sent> sent_by_both;
};

/// Keeps one of each value, so that equal values have one address and are quick to compare.
template <class T>
class Interned {
 public:
  const T* operator()(const T& value) { return &*values_.insert(value).first; }

 private:
  std::set<T> values_;
};

/// `Twin` is one side of a protocol. See NewRules for what it must have.
template <class Twin>
class Search {
 public:
  explicit Search(Limits limits) : limits_(limits) {}

  /// `twins` are about to deal with `frame`.
  Result run(const std::array<Twin, 2>& twins, FrameNumber frame, FrameNumber last_picture) {
    visit({frame, last_picture, twins_(twins[0]), twins_(twins[1])});
    for (; !waiting_.empty() && result_.fault.empty(); waiting_.pop_front()) {
      step(waiting_.front());
    }
    result_.states = seen_.size();
    return result_;
  }

 private:
  using Note = typename Twin::Note;

  /// The frame, the last picture that any replica has sent, and the twins.
  using State = std::tuple<FrameNumber, FrameNumber, const Twin*, const Twin*>;
  using States = std::unordered_set<State, boost::hash<State>>;
  /// By the promise that the twin makes, if any: what it sends, and what it becomes.
  using Outcomes = std::map<const Note*, std::set<std::pair<const Sent*, const Twin*>>>;
  using Plays = std::vector<std::tuple<std::optional<Note>, std::optional<Sent>, Twin>>;
  using Offers = std::array<const Offer*, 2>;
  /// A twin, a frame, an offer, the other's note and promise, and whether this one is healthy.
  using Setting = std::tuple<const Twin*, FrameNumber, const Offer*, const Note*, const Note*, bool>;

  void visit(const State& state) {
    if (!reached_.insert(state).second) return;
    auto [frame, last_picture, first, second] = state;
    std::array twins{*first, *second};
    Twin::rename_frames(frame, last_picture, twins);
    if (!limits_.first_is_healthy && twins[1] < twins[0]) std::swap(twins[0], twins[1]);
    const State renamed{frame, last_picture, twins_(twins[0]), twins_(twins[1])};
    if (seen_.insert(renamed).second) waiting_.push_back(renamed);
  }

  const std::set<std::pair<Offers, bool>>& offers_for(const State& state) {
    const auto [frame, last_picture, first, second] = state;
    const std::array played{first->last_played_picture(), second->last_played_picture()};
    auto& all = choices_[{frame, last_picture, played}];
    if (!all.empty()) return all;
    using Made = std::pair<std::array<std::uint32_t, 2>, bool>;
    for (const auto& [contents, may_vary] :
         {Made{{0, 0}, false}, Made{{1, 0}, false}, Made{{0, 1}, false}, Made{{1, 1}, false},
          Made{{1, 0}, true}, Made{{0, 1}, true}, Made{{1, 1}, true}, Made{{1, 2}, true}, Made{{2, 1}, true},
          Made{{1, kWithFade}, true}, Made{{kWithFade, 1}, true}}) {
      if (may_vary && !limits_.pictures_vary) continue;
      for (int fences = 0; fences < (limits_.has_fences ? 9 : 1); ++fences) {
        const std::array fenced{fences % 3 - 1, fences / 3 - 1};
        if (limits_.first_is_healthy && std::ranges::count(fenced, 0) > 0) continue;
        for (const std::size_t sent_last : {0, 1}) {
          std::array<Offer, 2> offers;
          for (const std::size_t replica : {0, 1}) {
            add_replica(offers, replica, frame, replica == sent_last ? last_picture : 0,
                        {contents[replica], may_vary}, fenced[replica], played);
          }
          all.emplace(Offers{offers_(offers[0]), offers_(offers[1])}, contents[0] + contents[1] > 0);
        }
      }
    }
    return all;
  }

  static void add_replica(std::array<Offer, 2>& offers, std::size_t replica, FrameNumber frame,
                          FrameNumber last_picture, Copy made, int fenced,
                          std::array<FrameNumber, 2> played) {
    TwinWitness witness;
    // The least that the fenced twin can have been sent, which lets the other do the most.
    if (fenced >= 0) witness.on_sent(Id{1}, played.at(fenced));
    if (last_picture != 0) witness.on_picture(last_picture, 1, false);
    if (made.content != 0)
      witness.on_picture(frame, made.content, made.may_vary && made.content != kWithFade);
    witness.forget_before(frame);
    for (const int side : {0, 1}) {
      if (side == fenced) continue;
      if (made.content != 0) offers[side].contents.insert(made.content);
      offers[side].may_vary = made.may_vary;
      offers[side].words[replica] = witness.word(frame, fenced == 1 - side ? Id{1} : Id{});
    }
  }

  void step(const State& state) {
    const FrameNumber frame = std::get<0>(state);
    const std::array twins{std::get<2>(state), std::get<3>(state)};
    const std::array notes{notes_(twins[0]->note(frame)), notes_(twins[1]->note(frame))};
    for (const auto& choice : offers_for(state)) {
      const FrameNumber last_picture = choice.second ? frame : std::get<1>(state);
      const auto outcomes = [&](int side, const Note* promise) -> const Outcomes& {
        return outcomes_of({twins[side], frame, choice.first[side], notes[1 - side], promise,
                            side == 0 && limits_.first_is_healthy});
      };
      // `at` would throw if what a twin promised depended on the other's promise.
      for (const auto& [second_promise, unused] : outcomes(1, nullptr)) {
        for (const auto& [first_promise, firsts] : outcomes(0, second_promise)) {
          for (const auto& [second_sent, second] : outcomes(1, first_promise).at(second_promise)) {
            for (const auto& [first_sent, first] : firsts) {
              judge(first_sent, second_sent);
              visit({frame + 1, last_picture, first, second});
            }
          }
        }
      }
    }
  }

  void judge(const Sent* first, const Sent* second) {
    if (limits_.first_is_healthy && (first == nullptr || first->follows_a_gap))
      result_.fault = "a healthy leg has a gap";
    if (first == nullptr || second == nullptr) return;
    if (first->is_like(*second)) {
      result_.sent_by_both.insert(*first);
    } else {
      result_.fault = "the legs differ";
    }
  }

  const Outcomes& outcomes_of(const Setting& setting) {
    const auto [entry, is_new] = outcomes_.try_emplace(setting);
    Outcomes& all = entry->second;
    if (!is_new) return all;
    const auto [twin, frame, offer, note, promise, is_healthy] = setting;
    std::vector<std::vector<Note>> orders{{}, {*note}};
    if (promise != nullptr) {
      all = outcomes_of({twin, frame, offer, note, nullptr, is_healthy});
      orders = {{*promise}, {*note, *promise, *note}};
    }
    Plays plays;
    for (const std::vector<Note>& notes : orders) {
      for (const bool are_early : {true, false}) {
        if (notes.empty() && are_early) continue;
        // Each word is early, late or lost.
        for (int fates = 0; fates < (is_healthy ? 1 : 9); ++fates) {
          if ((fates % 3 == 0 || offer->words[0]) && (fates / 3 == 0 || offer->words[1]))
            take_part(plays, *twin, frame, *offer, {notes, are_early, {fates % 3, fates / 3}, is_healthy});
        }
      }
    }
    for (const auto& [promised, sent, after] : plays)
      all[promised ? notes_(*promised) : nullptr].emplace(sent ? sents_(*sent) : nullptr, twins_(after));
    if (is_healthy) return all;
    // It may stop before its warning or after it, and may lose its memory.
    all.try_emplace(nullptr);
    for (auto& [promised, outcomes] : all)
      outcomes.insert({{nullptr, twin}, {nullptr, twins_(twin->restarted())}});
    return all;
  }

  struct Mail {
    const std::vector<Note>& notes;
    bool notes_are_early = false;
    std::array<int, 2> word_fates{};
    bool is_healthy = false;

    void deliver(auto& twin, const Offer& offer, bool is_early) const {
      for (const Note& note : notes) {
        if (notes_are_early == is_early) twin.hear_twin(note);
      }
      for (const std::size_t replica : {0, 1}) {
        if (offer.words[replica] && word_fates[replica] == (is_early ? 0 : 1))
          twin.hear_replica(replica, *offer.words[replica]);
      }
    }
  };

  static void take_part(Plays& plays, const Twin& twin, FrameNumber frame, const Offer& offer,
                        const Mail& mail) {
    const std::set<std::uint32_t>& contents = offer.contents;
    for (auto early = mail.is_healthy ? std::prev(contents.end()) : contents.begin(); early != contents.end();
         ++early) {
      auto running = twin.start();
      mail.deliver(running, offer, true);
      const std::optional<Note> promise =
          running.warn(frame, {*early, offer.may_vary && *early != kWithFade});
      mail.deliver(running, offer, false);
      running.hear_stale(frame);
      for (auto late = early; late != contents.end(); ++late) {
        auto playing = running;
        const std::optional<Sent> sent = playing.play(frame, {*late, offer.may_vary && *late != kWithFade});
        const typename Plays::value_type play{promise, sent, playing.end()};
        if (std::ranges::find(plays, play) == plays.end()) plays.push_back(play);
      }
    }
  }

  Limits limits_;
  Result result_;
  Interned<Twin> twins_;
  Interned<Note> notes_;
  Interned<Offer> offers_;
  Interned<Sent> sents_;
  States reached_;
  States seen_;  ///< Once their frames have been renamed.
  std::deque<State> waiting_;
  std::map<std::tuple<FrameNumber, FrameNumber, std::array<FrameNumber, 2>>,
           std::set<std::pair<Offers, bool>>>
      choices_;
  std::unordered_map<Setting, Outcomes, boost::hash<Setting>> outcomes_;
};

}  // namespace framelock::twin_search
