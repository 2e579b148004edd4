#pragma once

#include <list>
#include <set>

#include "desk/api/api_context.h"
#include "desk/api/panels/swp08.h"
#include "desk/api/view_events.h"
#include "io/byte_server.h"

namespace framelock {

inline constexpr std::size_t kMaxPanels = 256;
inline constexpr std::size_t kMaxPanelCommandsInFlight = 1024;
inline constexpr std::size_t kMaxStoredCrosspoints = 2048;  ///< In all of one panel's groups.

/// Serves SW-P-08 panels, if the desk's settings name any.
class Panels {
 public:
  explicit Panels(ApiContext& context);

 private:
  using Crosspoints = std::span<const swp08::Crosspoint>;
  using Takes = std::map<Id, Take>;  ///< By production.

  /// Of the takes of one connect or go. It is `kSome` too if a result is unknown.
  enum class Outcome : std::uint8_t { kAll, kNone, kSome };

  /// A salvo that a panel is building.
  struct Group {
    std::vector<swp08::Crosspoint> points;
    bool lacks_a_point = false;  ///< One was refused, so its go cuts nothing.
  };
  struct Panel {
    std::uint64_t number = 0;
    ByteStream* stream = nullptr;
    swp08::Deframer deframer;
    bool extended = false;  ///< It has used an extended command, so it is told of changes that way.
    std::map<std::size_t, Group> groups;
  };
  /// The protects and unprotects of one output from one address.
  struct Protector {
    std::optional<std::size_t> device;  ///< The number that its last protect gave, while that may stand.
    std::set<std::uint64_t> panels;     ///< The connections on which that device has given it.
    std::size_t in_flight = 0;
    bool last_locks = false;
  };
  struct Connect {
    FrameNumber frame = 0;
    Id source{};
    std::optional<Id> on_air;  ///< At its level, when last looked at.
  };
  struct Destination {
    std::map<std::size_t, Id> asked;  ///< By level, the source of the newest connect, until it is answered.
    std::vector<std::optional<std::size_t>> told;  ///< By level, the number that every panel has been told.
    /// By level, the connect that was last acknowledged. The desk's view may not
    /// show it yet.
    std::map<std::size_t, Connect> acknowledged;
    std::set<FrameNumber> connect_frames;  ///< Of all acknowledged connects, until they have left the air.
    /// Likewise the tick and holder of the newest protect or unprotect.
    std::pair<FrameNumber, std::string> acknowledged_lock;
    std::map<std::string, Protector> protectors;  ///< By operator.
    swp08::Protect told_protect;
  };

  static std::size_t levels_of(const Output& output) { return output.initial.size() + output.sound.size(); }
  static std::string operator_of(const Panel& panel);

  const ApiConfig& config() const { return show_->nodes.at(context_.self_id).api; }
  bool accepts(const ByteStream& stream) const;
  bool accept(ByteStream& stream);
  void serve(Panel& panel, const swp08::Request& request, ArrivedAt arrived);
  /// Null unless it is one that panels are given.
  const Output* output_at(std::size_t destination) const;
  /// What panels are not given keeps its number, under a blank name.
  const std::vector<std::string>& labels_for(const swp08::Request& request);

  void connect(const Panel& panel, const swp08::Request& request, ArrivedAt arrived);
  /// Nothing if they cannot all be asked for. It passes over levels that an output lacks, since a panel that
  /// takes all levels sends the same to every output.
  std::optional<Takes> takes_of(Crosspoints points);
  /// What to put on a sound level, for a connect of that camera or sound that comes with those `sources`.
  Id sound_for(const Output& output, const Changes& changes, std::size_t level, Id source);
  /// Once every take is answered, and if the panel is still there, says what has been cut.
  void cut(const Panel& panel, const Takes& takes, ArrivedAt arrived,
           const std::function<void(const Panel&, Outcome)>& done);
  void note_answer(const Changes& changes, const Answer& answer);
  /// `done` is given the panel, or null if that has gone.
  void submit(const Panel& panel, Id production, Action action, ArrivedAt arrived,
              std::function<void(const Panel*, const Answer&)> done);
  void send_tally(const Panel& panel, const swp08::Crosspoint& point, bool extended);
  void send_dump(const Panel& panel, const swp08::Request& request);
  /// Empty while the production is not live, and for one that panels are not given.
  std::vector<Id> routed(const Snapshot& snapshot, Id id);
  /// What has none of its own, such as a still, gets one that nothing has.
  std::size_t number_of(Id source) const;
  std::optional<std::size_t> source_at(const Snapshot& snapshot, std::size_t destination, std::size_t level);
  void follow_show();
  void announce();
  void announce(const Snapshot& snapshot, Id output);

  // In panels_salvos.cpp.
  void store(Panel& panel, const swp08::Request& request);
  void send_stored(const Panel& panel, const swp08::Request& request) const;
  void go(Panel& panel, const swp08::Request& request, ArrivedAt arrived);
  Takes takes_of_salvo(const std::string& name) const;
  /// Whether the desk can see that a production would not obey.
  bool would_fail(const Panel& panel, const Takes& takes);

  // In panels_protects.cpp.
  void protect(const Panel& panel, const swp08::Request& request, ArrivedAt arrived);
  /// Whether a protect from that address stands on the output, or is on its way.
  bool is_protected_from(const Panel& panel, const Output& output);
  /// Whether the output's protect may be that of another panel at this one's address.
  bool is_kept_off(const Panel& panel, const Output& output);
  /// The operator who has locked it, or "". Empty while it is not live.
  std::optional<std::string> holder_of(const Snapshot& snapshot, const Output& output);
  /// Empty where `source_at` would be for want of a live output or a level.
  std::optional<swp08::Protect> protect_at(const Snapshot& snapshot, std::size_t number, std::size_t level);
  void send_protect(const Panel& panel, swp08::Command command, const swp08::Request& request);
  void send_protects(const Panel& panel, const swp08::Request& request);
  /// Returns whether there was a change to tell.
  bool announce_protect(const Snapshot& snapshot, Id output);

  ApiContext& context_;
  ShowPtr show_;
  std::map<Id, std::size_t> sources_;
  std::map<Id, std::size_t> destination_numbers_;
  std::set<Id> productions_;  ///< Of the destinations that panels are given.
  std::map<std::pair<swp08::Command, std::size_t>, std::vector<std::string>>
      labels_;  ///< By list and length.
  ViewEvents view_events_;
  std::list<Panel> panels_;
  std::uint64_t panels_ever_ = 0;
  std::map<Id, Destination> destinations_;
  std::size_t in_flight_ = 0;
};

}  // namespace framelock
