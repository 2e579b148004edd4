// The tables of all a gateway's pictures and data (docs/twin-gateways.md).
#pragma once

#include <map>
#include <mutex>

#include "venue/twins/agreed_table.h"
#include "venue/twins/arrival_takeover.h"
#include "venue/twins/table_fit.h"
#include "venue/twins/twin_standing.h"

namespace framelock {

/// What a gateway may do about one stream's table, by the rules for who leads.
struct TableRights {
  bool may_ask = true;
  /// Its twin cannot be starting a table for the same new clock.
  bool may_start = true;
  FrameNumber first = 0;  ///< Frames before this are left to the last lead.
  /// The twin hears the stream sooner, so a timestamp that has leapt ahead may seem to be on time here.
  bool hears_late = false;
  bool has_own_packets = false;  ///< The twin has another SSRC, so it cannot have sent these.
};

/// Gives each packet its frame, and changes a table that no longer suits its stream. Streams on one clock get
/// the same segments, from the same frame. A gateway with no twin answers its own requests at once. Any
/// thread may call it.
class GatewayTables {
 public:
  /// Where twins must agree, a table is changed only once it has been out for this long, unless it is known
  /// to be wrong. A delay may pass.
  static constexpr Duration kPatience = 1s;
  /// A slip is asked for this far ahead. By then the twin has heard of it, or has stopped sending.
  static constexpr Duration kNotice = TwinStanding::kWordLife + 500ms;
  /// A gateway says that it will decide alone for this long before it does. By then its twin has run out of
  /// news, or has heard that.
  static constexpr Duration kTimeToStop = 500ms;
  /// A table outlasts its stream by this much. A clock that is 100 ppm out drifts 6 ms in that time.
  static constexpr Duration kTableLife = 60s;

  explicit GatewayTables(Rate rate) : scale_(rate) {}

  /// Calls may nest, as when an input is replaced before it is destroyed.
  void open(Id flow, Essence essence);
  void close(Id flow);
  /// As Pairing::goes_with and Pairing::forget_time.
  void pair(Id data, Id picture, std::uint32_t picture_lead);
  void forget(Id flow);

  /// `tie` is of the stream's latest packet, by the quicker of the twins' arrivals.
  Placement place(Id flow, const Sighting& sighting, const std::optional<ClockTie>& tie,
                  const TableRights& rights);

  void set_place(bool is_alone, bool is_first);
  void hear(const TwinStanding& standing, const std::map<Id, TwinReport>& twins);
  /// Adds each stream's table, and a report for it if it has none.
  void add_to(std::map<Id, TwinReport>& reports) const;

 private:
  /// Data that is timed this near to its camera's pictures is on their clock. Lateness of up to this much may
  /// be a delay that will pass.
  static constexpr Duration kNear = 200ms;
  /// A follower that comes this many periods before its frame needs its picture's word, in case both have
  /// jumped.
  static constexpr double kEarlyPeriods = 1.5;

  struct Numbered {
    std::uint32_t timestamp = 0;
    FrameNumber frame = 0;
    bool is_picture =
        false;  ///< It has aired as one, so no picture with another timestamp may have that frame.
  };
  struct Stream {
    Stream(Id stream_flow, TickScale scale, Essence stream_essence)
        : flow(stream_flow), essence(stream_essence), agreed(scale), fit(scale, stream_essence) {}

    Id flow;
    Essence essence;
    int opened = 0;
    /// The stream whose segments it gets: the camera's picture for data, and the fill for a key.
    Id picture{};
    std::uint32_t picture_lead = 0;

    AgreedTable agreed;
    TableFit fit;
    std::optional<Sighting> latest;
    std::uint32_t earlier_timestamp = 0;
    std::optional<std::uint32_t> tie;
    std::optional<ShowTime> out_since;
    std::optional<ShowTime> apart_since;  ///< Of a key, from its fill.
    TableRights rights;
    /// The twin asked for a change before this gateway's restart, and may yet get an answer from then.
    bool may_have_answered = false;
    /// The timestamps that it, or a stream that follows it, has lately numbered by arrival.
    boost::circular_buffer<Numbered> by_arrival{64};
    /// Of data that was taken over with its picture. A twin that is cut off may send it until then.
    ShowTime twins_until;
    ArrivalTakeover takeover;
    std::optional<std::uint32_t> last_lead;
  };
  /// A stream that is to get a segment, with that segment's lead.
  using Members = std::vector<std::pair<Stream*, std::uint32_t>>;
  using Changes = std::vector<std::pair<Stream*, TableChange>>;

  void find_fill(Stream& key, ShowTime now);
  void steer(Stream& stream, const Sighting& sighting);
  void steer_to_picture(Stream& follower, const Stream& picture, const Sighting& sighting);
  bool has_been_out(Stream& stream, bool is_out, ShowTime now) const;
  Placement look_up(Stream& stream, const Sighting& sighting);
  Placement place_by_arrival(Stream& stream, const Sighting& sighting);
  bool is_own(const TableSegment& by_arrival) const;
  bool may_use(const Stream& stream, const Sighting& sighting, const FrameTable::Entry& entry) const;
  bool is_spare(const Stream& stream, const Sighting& sighting, const FrameTable::Entry& entry) const;
  bool may_be_held_up(const Stream& stream, const TableSegment& segment, ShowTime now) const;
  std::optional<FrameTable::Entry> entry_for(const Stream& stream, std::uint32_t timestamp,
                                             ShowTime now) const;

  const Stream* picture_of(const Stream& follower, ShowTime now) const;
  bool is_near(const TableSegment& segment, std::uint32_t tie) const;
  static bool has_other_offset(const Stream& key, const Stream& fill);
  static bool has_same_end(const Stream& follower, const Stream& picture);
  bool share_clock(const Stream& one, const Stream& other) const;
  std::uint32_t fresh_lead(Stream& stream, const Sighting& sighting);
  Members members(Stream& asker, std::uint32_t lead);
  Duration silence(const Stream& stream, ShowTime now) const;
  bool is_ahead(const Stream& stream, ShowTime now) const;

  void ask(Stream& asker, const Sighting& sighting, std::uint32_t lead, bool is_urgent);
  void make(const Changes& changes, ShowTime now, Duration answer_time = {});
  void answer(const Changes& changes, ShowTime now);
  bool has_twins_lease_ended(const Stream& stream, ShowTime now) const;
  void decide_alone_if_due(Stream& stream, ShowTime now);

  const TickScale scale_;
  mutable std::mutex mutex_;
  TwinStanding standing_;
  ShowTime in_touch_since_;                 ///< With the routers, and with a twin that was gone.
  ShowTime first_heard_ = ShowTime::max();  ///< From the routers.
  bool decides_alone_ = false;              ///< As in TableReport.
  ShowTime alone_since_;          ///< It has said so, and the twin's news from before that has run out.
  ShowTime twin_has_news_until_;  ///< Of a twin that is silent only because it lacks the time.
  ShowTime twin_gone_since_;
  bool twin_decides_alone_ = false;
  ArrivalLease lease_;
  std::uint32_t revision_ = 0;
  std::map<Id, Stream> streams_;
};

}  // namespace framelock
