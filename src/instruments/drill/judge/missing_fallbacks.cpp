// The part of check 3 that fails a fallback which was owed, by the rules of docs/fallback.md, and never came.
#include "drill/judge/fallbacks.h"
#include "drill/judge/hearing.h"
#include "drill/judge/outages.h"
#include "show/placing/carriers.h"

namespace framelock::drill {
namespace {

/// From the last of the repeats that call for a fallback to its frame, with three healthy routers side by
/// side.
constexpr Duration kLocalDecision = 300ms;
/// A question to the other replica and a vote, each there and back.
constexpr int kTripsToDecide = 4;
/// After a fault is undone, for its node to be back and known to be.
constexpr Duration kRecovery = 3s;

bool holds(std::span<const Id> ids, Id id) { return std::ranges::find(ids, id) != ids.end(); }

/// Follows the outages of one output.
class Guard {
 public:
  Guard(Hearing& hearing, const Output& output)
      : hearing_(hearing),
        show_(hearing.show),
        output_(output),
        made_(Outages::made(hearing.record, output.id)),
        received_(Outages::received(hearing.record, output.id)) {}

  void watch() {
    for (const auto [first, last] : made_.among(judged_frames(show_, hearing_.terms, output_, 0ms))) {
      // Routers wait much longer for an output's first picture.
      const std::optional<FrameNumber> last_picture = received_.last_picture_before(first);
      if (!last_picture) continue;
      // Each cut starts the wait again.
      for (FrameNumber from = first; from <= last;) {
        const Switch* next = hearing_.acked.next_after(output_.id, from);
        const FrameNumber end = next != nullptr ? std::min(next->frame, last + 1) : last + 1;
        check_wait(*last_picture, from, std::min(end, gives_way_at(next)));
        from = end;
      }
    }
  }

 private:
  /// A fallback is void from when an operator presses for `next` or any later cut, unless that is a booking.
  FrameNumber gives_way_at(const Switch* next) const {
    const Production& production = hearing_.production_of(output_.id);
    FrameNumber soonest = kForever;
    for (; next != nullptr; next = hearing_.acked.next_after(output_.id, next->frame)) {
      if (!next->exact && !hearing_.acked.at(output_.id, next->frame).is_fallback)
        soonest = std::min(soonest, production.first_due_from(show_.rate, next->pressed));
    }
    return soonest;
  }

  /// The frames from `first` up to `end` had no picture, under one cut.
  void check_wait(FrameNumber last_picture, FrameNumber first, FrameNumber end) {
    const std::optional<FrameNumber> owed = deadline(last_picture, first);
    if (!owed || *owed >= end) return;
    const AsAcked::InForce cut = hearing_.acked.at(output_.id, first);
    if (may_have_been_replaced(cut, *owed)) return;

    // The judge cannot tell which of the layers that an event touched is the dead one.
    const Span wait = span_of(first, *owed);
    bool has_suspect = false;
    for (std::size_t layer = 0; layer < cut.cameras.size(); ++layer) {
      if (is_well(cut.cameras[layer], wait)) continue;
      if (!has_spare(cut, layer, wait) || is_overruled(cut, layer, last_picture)) return;
      has_suspect = true;
    }
    if (!has_suspect) return;
    hearing_.verdict.checks[kCameras].fail(
        "{} did not fall back from {} by frame {} ({:.2f} s), after {} frames with no picture", output_.name,
        hearing_.name_list(cut.cameras), *owed, hearing_.seconds_in(show_.rate.capture(*owed)),
        *owed - first);
  }

  /// Empty if the routers were in no state to decide.
  std::optional<FrameNumber> deadline(FrameNumber last_picture, FrameNumber first) const {
    const auto owed_after = [&](Duration decision) {
      const FrameNumber owed = first + show_.rate.frames_in(output_.fallback.after + decision);
      Duration stalled{};
      for (const Span& stall : hearing_.record.stalls) {
        if (stall.overlaps(span_of(first, owed))) stalled += stall.end - stall.begin;
      }
      return owed + show_.rate.frames_in(stalled);
    };
    const FrameNumber usual = owed_after(usual_decision());
    if (routers_hit(span_of(last_picture, usual)) == 0) return usual;
    const FrameNumber longest = owed_after(kLongestDecision);
    return routers_hit(span_of(last_picture, longest)) == 1 ? std::optional(longest) : std::nullopt;
  }

  Duration usual_decision() const {
    const Production& production = hearing_.production_of(output_.id);
    Duration trip{};
    for (const Id from : production.routers) {
      for (const Id to : production.routers)
        trip = std::max(trip, show_.usual_delay(show_.nodes.at(from).site, show_.nodes.at(to).site));
    }
    return kLocalDecision + kTripsToDecide * trip + production.slack + way_to_carriers(show_, production);
  }

  Span span_of(FrameNumber first, FrameNumber last) const {
    return {show_.rate.capture(first), hearing_.due(output_.id, last)};
  }

  template <class Test>
  bool any_fault(Span span, Test test) const {
    return std::ranges::any_of(hearing_.terms.incidents, [&](const Incident& incident) {
      return incident.is_fault() && incident.span.overlaps({span.begin - kRecovery, span.end}) &&
             test(incident);
    });
  }

  std::int64_t routers_hit(Span span) const {
    const auto& voters = hearing_.production_of(output_.id).routers;
    std::set<Id> routers(voters.begin(), voters.end());
    routers.insert(output_.replicas.begin(), output_.replicas.end());
    return std::ranges::count_if(routers, [&](Id router) {
      return any_fault(span, [&](const Incident& incident) {
        return holds(incident.subjects, router) || holds(incident.sites, show_.nodes.at(router).site);
      });
    });
  }

  /// A still always is.
  bool is_well(Id source, Span span) const {
    const Camera* camera = lookup(show_.cameras, source);
    if (camera == nullptr) return true;
    // Any fault may have been upstream of a cascade.
    if (show_.outputs.contains(source)) return !any_fault(span, [](const Incident&) { return true; });
    const Span* life = lookup(hearing_.terms.lifetimes, source);
    if (life != nullptr && !(life->holds(span.begin) && life->holds(span.end))) return false;
    return !any_fault(span, [&](const Incident& incident) {
      return holds(incident.sites, camera->venue) || std::ranges::any_of(incident.subjects, [&](Id subject) {
               const NodeConfig* node = lookup(show_.nodes, subject);
               return subject == source || (node != nullptr && node->sends(show_.flows.at(source)));
             });
    });
  }

  /// From a fallback, an output goes only down its list.
  bool has_spare(const AsAcked::InForce& cut, std::size_t layer, Span span) const {
    const std::vector<Id>& sources = output_.fallback.sources;
    const auto dead = std::ranges::find(sources, cut.cameras[layer]);
    return std::any_of(cut.is_fallback && dead != sources.end() ? dead : sources.begin(), sources.end(),
                       [&](Id source) { return is_well(source, span); });
  }

  /// Whether an operator took the layer's camera straight back from a fallback, with no picture since.
  bool is_overruled(AsAcked::InForce cut, std::size_t layer, FrameNumber last_picture) const {
    const Id camera = cut.cameras[layer];
    const auto before = [&] { return hearing_.acked.at(output_.id, cut.since - 1); };
    while (cut.take != nullptr && cut.since > last_picture && before().cameras[layer] == camera)
      cut = before();
    if (cut.take == nullptr || cut.is_fallback || cut.since <= last_picture) return false;
    const FrameNumber taken = cut.since;
    // The fallback may have gone down its list, and an operator may have cut the other layers.
    for (cut = before(); cut.take != nullptr; cut = before()) {
      const Id earlier = before().cameras[layer];
      if (cut.is_fallback && (earlier == camera || may_have_been_replaced(before(), taken))) return true;
      if (!cut.is_fallback && earlier != cut.cameras[layer]) break;
    }
    return false;
  }

  bool may_have_been_replaced(const AsAcked::InForce& cut, FrameNumber by) const {
    return std::ranges::any_of(hearing_.acked.maybes(output_.id), [&](const AsAcked::Maybe& maybe) {
      return maybe.frames.low <= by && maybe.frames.high > cut.since;
    });
  }

  Hearing& hearing_;
  const Show& show_;
  const Output& output_;
  Outages made_;
  Outages received_;  ///< Only these leave out the pictures that were withdrawn.
};

}  // namespace

void check_missing_fallbacks(Hearing& hearing) {
  for (const auto& [id, output] : hearing.show.outputs) {
    if (!output.fallback.sources.empty()) Guard(hearing, output).watch();
  }
}

}  // namespace framelock::drill
