// The connections that a show file has ended, leg by leg. A twin that was down for that file still has them,
// and would bring them back if a later file has the leg as it was.
#pragma once

#include "nmos/record.h"

namespace framelock::nmos {

class EndedLegs {
 public:
  /// Those that a record has saved.
  void restore(Record& saved);
  /// While the node had that twin. Only the latest kMostLegs are kept.
  void add(Id twin, const LegOrders& legs);

  /// Whether a connection that the twin has told of was ended in all its legs.
  bool covers(Id twin, const Stream& stream, const Connection& told) const;
  /// Puts its ended legs back where the file has them. The result outranks the twin's copy.
  void overrule(Id twin, const Stream& stream, Connection& told) const;
  /// Zero if there is none.
  ShowTime last() const;
  const LegOrders& orders() const { return orders_; }

 private:
  static constexpr std::size_t kMostLegs = 1024;

  bool covers(Id twin, const Stream& stream, const Connection& told, std::size_t leg) const;

  LegOrders orders_;  ///< Each name begins with the twin's id.
};

}  // namespace framelock::nmos
