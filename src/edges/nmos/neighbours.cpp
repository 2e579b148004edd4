#include "nmos/neighbours.h"

#include <future>

#include "io/http_client.h"
#include "nmos/api.h"

namespace framelock::nmos {

std::vector<SentStream> pooled(const Show& show, const NeighboursAnswers& answers) {
  std::vector<SentStream> all;
  for (const auto& [receiver, streams] : answers) {
    const std::vector<SentStream>* twins = lookup(answers, show.nodes.at(receiver).twin);
    for (const SentStream& sent : streams) {
      const auto is_same = [&](const SentStream& other) { return other.order && other.to == sent.to; };
      all.push_back(sent);
      if (twins != nullptr && std::ranges::none_of(*twins, is_same)) all.back().order.reset();
    }
  }
  return all;
}

std::vector<Id> neighbours_of(const Show& show, Id self) {
  const NodeConfig& own = show.nodes.at(self);
  std::vector<Id> neighbours;
  for (const auto& [id, node] : show.nodes) {
    if (own.role != Role::kReceiver || node.role != Role::kReceiver) continue;
    if (id != self && id != own.twin && node.nmos.listen.is_set()) neighbours.push_back(id);
  }
  return neighbours;
}

Elsewhere ask_neighbours(const Show& show, Id self, Duration patience) {
  const auto ask = [&](Id id) {
    const Address& listen = show.nodes.at(id).nmos.listen;
    return read_sent(http::fetch({listen.ip_string(), listen.port}, {"GET", kSentPath}, patience).body, id);
  };
  std::map<Id, std::future<std::vector<SentStream>>> asked;
  for (const Id id : neighbours_of(show, self))
    asked[id] = std::async(std::launch::async | std::launch::deferred, ask, id);
  NeighboursAnswers answers;
  std::vector<Id> silent;
  for (auto& [id, answer] : asked) {
    try {
      answers.emplace(id, answer.get());
    } catch (const std::exception&) {
      silent.push_back(id);
    }
  }
  return {pooled(show, answers), silent};
}

}  // namespace framelock::nmos
