// The text in which a node saves its connections, and tells them to its twin.
#pragma once

#include <span>

#include "nmos/called_off.h"
#include "nmos/connection.h"

namespace framelock::nmos {

/// By `name_of_leg`, the order of each leg's last connection.
using LegOrders = std::map<std::string, ShowTime>;

/// It has the show file's words, so a leg that is edited gets another.
std::string name_of_leg(const Stream& stream, std::size_t leg);

class Record {
 public:
  Record() = default;
  /// Takes every entry that is whole.
  explicit Record(std::string_view text);

  /// It is active, or scheduled for its activation's time, or what a scheduled activation has replaced.
  enum class Part : std::uint8_t { kActive, kScheduled, kReplaced };

  void add(const Stream& stream, Part part, const Connection& connection);
  /// What is left of the stream's entry: the legs that the show file still has as it had them then. An entry
  /// that makes no sense counts as damage.
  std::optional<Connection> find(const Stream& stream, Part part);
  void add(const Stream& stream, const CalledOff& called_off);
  CalledOff called_off(const Stream& stream);
  /// To be added last, with the version of the show that the entries are of. A twin is not told of `ended`.
  void add(const LegOrders& ended, std::uint64_t version);
  LegOrders ended_legs();
  /// To be added last, by a gateway: those of its show. None of them ever takes these connections over.
  void add_gateways(const Show& show);
  bool names_gateway(Id gateway) const { return gateways_.contains(static_cast<std::uint32_t>(gateway)); }
  /// The connected legs of twins that none of those streams has.
  LegOrders legs_lacking_in(std::span<const Stream> streams) const;
  /// With `now`, a twin can set the scheduled times by its own clock.
  std::string text(std::optional<ShowTime> now = {}) const;

  /// The `now` that it was written with.
  std::optional<ShowTime> written_at() const { return written_at_; }
  std::uint64_t version() const { return version_; }
  /// Empty if nothing was lost.
  const std::string& damage() const { return damage_; }

 private:
  /// Gives `take` each entry of that key's kin. One at which it throws counts as damage.
  void read(const Stream& stream, const std::string& key, const std::function<void(const Json&)>& take);
  void take_entries(const Json& entries);
  void salvage(std::string_view text);

  /// Each is a key and its entry. They are by `kin_of` the key.
  std::multimap<std::string, std::pair<std::string, Json>> entries_;
  std::optional<ShowTime> written_at_;
  std::uint64_t version_ = 0;
  std::set<std::uint32_t> gateways_;
  std::string damage_;
};

}  // namespace framelock::nmos
