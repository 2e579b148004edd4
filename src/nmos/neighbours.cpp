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

std::vector<SentStream> Neighbours::ask(const Show& show, Id self, bool is_back) {
  const NodeConfig& own = show.nodes.at(self);
  const MonoTime start = platform_.now();
  const std::string target =
      kSentPath + (is_back ? kBackQuery + std::to_string(static_cast<std::uint32_t>(self)) : "");
  const auto ask_one = [&target](const NodeConfig* node) {
    const http::Remote remote{node->nmos.listen.ip_string(), node->nmos.listen.port};
    return read_sent(http::fetch(remote, {"GET", target}, kLongestWait).body, node->id);
  };
  std::map<Id, std::future<std::vector<SentStream>>> asked;
  for (const auto& [id, node] : show.nodes) {
    if (own.role != Role::kReceiver || node.role != Role::kReceiver) continue;
    if (id == self || id == own.twin || !node.nmos.listen.is_set()) continue;
    if (start >= passed_over_until_.try_emplace(id, start).first->second)
      asked[id] = std::async(std::launch::async | std::launch::deferred, ask_one, &node);
  }
  NeighboursAnswers answers;
  heard_.clear();
  for (auto& [id, answer] : asked) {
    try {
      answers.emplace(id, answer.get());
      heard_.push_back(id);
    } catch (const std::exception&) {
      if (const MonoTime now = platform_.now(); now - start >= kLongestWait)
        passed_over_until_[id] = now + pass_over_;
    }
  }
  return pooled(show, answers);
}

MonoTime Neighbours::passes_over_until() const {
  MonoTime last;
  for (const auto& [receiver, until] : passed_over_until_) last = std::max(last, until);
  return last;
}

}  // namespace framelock::nmos
