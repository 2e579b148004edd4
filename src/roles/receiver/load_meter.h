// Measures how fast a worker can take packets in, from how long they wait: at the machine's port, or for the
// thread itself. The time during which any packet was waiting is the time that the slower of the two was
// busy.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "receiver/jitter_meter.h"
#include "time/time.h"
#include "wire/id.h"
#include "wire/port.h"

namespace framelock {

/// What came in one period.
struct LoadSample {
  /// Bytes a second, while any packet waited longer than the quickest. No fixed delay can affect this.
  double burst_rate = 0;
  /// Bytes a second, while any packet waited longer than usual. Never more than `burst_rate`.
  double rate = 0;
  Duration standing{};  ///< How much longer than usual even the quickest packet took.
  Duration longest{};   ///< And the slowest.
  Duration last{};
  Duration noise{};        ///< A wait this long shows nothing.
  bool was_idle = false;   ///< Some packet found no other ahead of it, so no queue stood.
  bool is_sudden = false;  ///< A long wait has come from nothing, so the period was cut short.
  Duration way{};          ///< From the farthest sender, if none is in this hub.
  std::set<Id> senders;    ///< Those whose packets waited.
};

class LoadMeter {
 public:
  /// A shorter wait is the sender's or the kernel's own doing.
  static constexpr Duration kNoise = 1ms;
  /// No queue lets one sender's batch pass another's. By less than this, it may be an error of their clocks.
  static constexpr Duration kOvertaken = 5ms;

  /// Authentic packets that left together, and arrived together.
  void begin_batch(Id sender, Path path, ShowTime sent, ShowTime arrived);
  /// The first packet of that batch was new to its frame, and so is no replay.
  void on_new_packet(const PacketHeader& header);
  void add_bytes(std::size_t bytes) { batches_.back().bytes += bytes; }
  /// The thread has read all batches so far. Returns a result once in each period whose batches
  /// can be timed. If it chose to let them wait longer than usual, that `patience` is no sign of load.
  std::optional<LoadSample> poll(ShowTime now, Duration period, Duration patience = {});
  /// Of the batch that was last read, if that is near and came in this period.
  Duration last_wait() const { return last_wait_; }
  /// Whether a sender in this hub has lately been overtaken, as no queue at this end would allow, and no
  /// other has. Several that are slow have full ports of their own, which a budget relieves as it does this
  /// one.
  bool is_slow(ShowTime now, Id sender) const;
  /// The standing wait has proved to be a longer way, and no queue.
  void forget_usual_delays() { usual_.clear(); }

 private:
  /// A sender that was overtaken has a slow way of its own, so its waits say nothing of the queue for this
  /// long.
  static constexpr Duration kSlowFor = 250ms;

  struct Batch {
    Id sender{};
    Path path = kLan;
    ShowTime sent;
    ShowTime taken;  ///< Its arrival, or later if the thread was behind.
    std::size_t bytes = 0;
    Duration way{};         ///< What it usually takes.
    ShowTime queued;        ///< The soonest that it can have joined the queue.
    bool is_stale = false;  ///< Its own sender has overtaken it.

    Duration wait() const { return std::max(taken - queued, 0ns); }
  };
  /// The least delay in this spell and the one before, which includes the difference between the clocks.
  struct Usual {
    Duration current = Duration::max();
    Duration before = Duration::max();
  };

  /// The batches since the last from this hub that did not wait.
  std::span<const Batch> last_to_wait() const;
  bool awaits_second_sender(Duration jitter) const;
  void forget_before_wait();
  void time(ShowTime now, Duration patience, Batch& batch);
  /// From this hub, in its order, and from a sender that is not slow.
  bool is_near(ShowTime now, const Batch& batch) const;
  /// Only other hubs were heard in this period, but a sound sender in this one lately was. Their waits may be
  /// their own, and its next packets will show a queue if there is one.
  bool is_near_sender_between_frames(ShowTime now) const;
  LoadSample sum_up(ShowTime now, Duration jitter);
  double rate_beyond(Duration wait) const;

  std::vector<Batch> batches_;
  std::size_t read_ = 0;
  ShowTime last_taken_;   ///< Before `batches_`.
  ShowTime newest_due_;   ///< When the newest batch from this hub would have come, had it not waited.
  ShowTime newest_sent_;  ///< Of any batch.
  std::map<Id, ShowTime> newest_of_;  ///< The same for each sender in this hub.
  std::map<Id, ShowTime> overtaken_;  ///< When each sender in this hub last was.
  JitterMeter jitter_{kSlowFor};
  Duration last_wait_{};
  ShowTime period_ends_;
  bool was_long_ = false;      ///< A wait in the last period.
  bool is_beginning_ = false;  ///< Or the first such, which had not ended with that period.
  std::map<std::pair<Id, Path>, Usual> usual_;
  ShowTime spell_ends_;
};

}  // namespace framelock
