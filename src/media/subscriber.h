#pragma once

#include <map>

#include "media/subscription.h"
#include "media/twin_relay.h"
#include "node/node.h"

namespace framelock {

/// Tells venues what one node wants of them, and remembers what they say back. For the control thread.
class Subscriber {
 public:
  explicit Subscriber(Node& node) : node_(node) {}

  /// Replaces all that this node wants. A venue is told at once if it must soon send more, or may stop.
  void ask(MonoTime now, std::map<Id, std::vector<Subscription>> by_venue,
           const std::vector<Id>& out_of_reach = {});
  /// They go with the next message to each venue.
  void set_places(Places places) { places_ = std::move(places); }
  const Places& places() const { return places_; }
  /// As Admission::limit. The venues that it asks hear of a new one at once, and so do the `others`.
  void set_limit(MonoTime now, std::optional<Rank> limit, const std::vector<Id>& others);
  const std::vector<Id>& out_of_reach() const { return out_of_reach_; }
  MonoTime poll(MonoTime now);

  void on_source_status(MonoTime now, const Message& message);
  /// What the venue has lately said. Of twins, a fault counts only if both have it.
  const SourceStatus& source_status(Id venue) const;
  /// Nothing has come from the venue for kSourceStatusLapse. An idle link takes far longer to show that.
  bool is_silent(MonoTime now, Id venue) const;

 private:
  struct Asked {
    std::vector<Subscription> subscriptions;
    MonoTime changed;
    MonoTime urged;  ///< The last change that could not wait.
    MonoTime next;
    std::vector<Subscription> gathered;  ///< Within `ask`, from each of the gateway's venues.
  };
  struct Heard {
    SourceStatus source_status;
    MonoTime lapses;
    std::vector<Id> venues;
    bool has_lapsed = false;
  };
  void tell(MonoTime now, Id venue, Asked& asked);
  void sum_up(MonoTime now, Id venue);

  Node& node_;
  std::uint64_t sequence_ = 0;
  MonoTime next_;
  std::vector<Id> out_of_reach_;
  Places places_;
  std::optional<Rank> limit_;
  std::map<Id, Asked> asked_;  ///< By gateway, as is the next.
  std::map<Id, Heard> heard_;
  std::map<Id, SourceStatus> statuses_;  ///< By venue.
  TwinRelay twins_{node_};
};

/// The quickest link to a venue's gateways that is up, if any is.
const LinkHealth& link_to_venue(Node& node, MonoTime now, Id venue);

/// Sorts them, and joins the ranges that touch and are otherwise alike.
void tidy(std::vector<Subscription>& subscriptions);

/// The earliest frame that only `after` asks for, or kForever. Both are tidy.
FrameNumber first_new_frame(const std::vector<Subscription>& before, const std::vector<Subscription>& after);
/// The first of a flow that was wanted without end, and no longer is.
FrameNumber first_dropped_frame(const std::vector<Subscription>& before,
                                const std::vector<Subscription>& after);
/// The venue must act by the capture of this one: too late costs a new frame, or the bytes of a dropped one.
FrameNumber first_changed_frame(const std::vector<Subscription>& before,
                                const std::vector<Subscription>& after);

}  // namespace framelock
