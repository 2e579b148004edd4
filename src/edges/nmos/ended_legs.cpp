#include "nmos/ended_legs.h"

#include <fmt/core.h>

namespace framelock::nmos {
namespace {

std::string key_of(Id twin, const std::string& leg) {
  return fmt::format("{:08x} {}", static_cast<std::uint32_t>(twin), leg);
}

constexpr auto kOrder = &LegOrders::value_type::second;

}  // namespace

void EndedLegs::restore(Record& saved) { orders_.merge(saved.ended_legs()); }

void EndedLegs::add(Id twin, const LegOrders& legs) {
  for (const auto& [leg, order] : legs) {
    ShowTime& last = orders_[key_of(twin, leg)];
    last = std::max(last, order);
    if (orders_.size() > kMostLegs) orders_.erase(std::ranges::min_element(orders_, {}, kOrder));
  }
}

bool EndedLegs::covers(Id twin, const Stream& stream, const Connection& told, std::size_t leg) const {
  const ShowTime* const last =
      orders_.empty() ? nullptr : lookup(orders_, key_of(twin, name_of_leg(stream, leg)));
  return last != nullptr && told.order <= *last && !told.unconnected.contains(leg);
}

bool EndedLegs::covers(Id twin, const Stream& stream, const Connection& told) const {
  for (std::size_t leg = 0; leg < stream.legs.size(); ++leg) {
    if (!told.unconnected.contains(leg) && !covers(twin, stream, told, leg)) return false;
  }
  return told.unconnected.size() < stream.legs.size();
}

void EndedLegs::overrule(Id twin, const Stream& stream, Connection& told) const {
  Connection left = told;
  if (covers(twin, stream, told)) {
    left = {.legs = stream.legs, .order = told.order};
  } else {
    for (std::size_t leg = 0; leg < stream.legs.size(); ++leg) {
      if (covers(twin, stream, told, leg)) left.legs[leg] = stream.legs[leg];
    }
  }
  if (left.legs == told.legs && left.is_enabled == told.is_enabled) return;
  told = std::move(left);
  told.order += 1ns;
}

ShowTime EndedLegs::last() const {
  return orders_.empty() ? ShowTime() : std::ranges::max_element(orders_, {}, kOrder)->second;
}

}  // namespace framelock::nmos
