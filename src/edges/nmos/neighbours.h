// Asks the show's other receivers what they send, so that each address has one owner.
#pragma once

#include "nmos/patch_bay.h"

namespace framelock::nmos {

/// The receivers with NMOS, but for this one and its twin. A gateway has none.
std::vector<Id> neighbours_of(const Show& show, Id self);

/// What each receiver that answered has said, by its id.
using NeighboursAnswers = std::map<Id, std::vector<SentStream>>;

/// All of them together. A twin that has just woken may have old news, so a stream keeps its `order`, and can
/// take an address from another, only if the other twin says the same or nothing.
std::vector<SentStream> pooled(const Show& show, const NeighboursAnswers& answers);

/// Waits up to `patience` for their answers.
Elsewhere ask_neighbours(const Show& show, Id self, Duration patience);

}  // namespace framelock::nmos
