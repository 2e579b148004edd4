// Lays connections over a show, and holds them to the rules that its file must keep.
#pragma once

#include <span>

#include "nmos/connection.h"
#include "show/sent_stream.h"

namespace framelock::nmos {

/// The show as it would be if its file gave these addresses. RTP in and out know of nothing else.
Show with_connections(Show show, Id self, const Machine& machine, std::span<const Stream> streams,
                      const Connections& connections);

/// What a receiver and its twin send in that show. Those in `made` have their orders.
std::vector<SentStream> sent_by(const Show& connected, Id self, std::span<const Stream> streams,
                                const Connections& made = {});

/// Why streams cannot be as they are in that show, by Stream::key. Each of two that collide has an entry.
/// `elsewhere` is what other receivers have said that they send.
std::map<std::string, std::string> find_conflicts(const Show& connected, Id self,
                                                  std::span<const Stream> streams,
                                                  std::span<const SentStream> elsewhere = {});

/// The first of the `silent` receivers that may be sending where `wanted` is to go. None can be if that is in
/// this receiver's ranges, or is among what it has `held`.
std::optional<Id> possible_user(const Show& show, const SentStream& wanted, std::span<const SentStream> held,
                                std::span<const Id> silent);

}  // namespace framelock::nmos
