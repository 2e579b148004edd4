#include "nmos/neighbours.h"

#include <future>

#include "io/http_client.h"
#include "nmos/api.h"

namespace framelock::nmos {
namespace {

constexpr Duration kLongestWait = 500ms;
/// A dead machine must not hold up each of many connections.
constexpr Duration kPassOverTime = 5s;

}  // namespace

std::vector<SentStream> Neighbours::ask(const Show& show, Id self) {
  const NodeConfig& own = show.nodes.at(self);
  const MonoTime start = platform_.now();
  const auto ask_one = [this, start](const NodeConfig* node, MonoTime* passed_over_until) {
    try {
      const http::Remote remote{node->nmos.listen.ip_string(), node->nmos.listen.port};
      return read_sent(http::fetch(remote, {"GET", kSentPath}, kLongestWait).body, node->id);
    } catch (const std::exception&) {
      if (const MonoTime now = platform_.now(); now - start >= kLongestWait)
        *passed_over_until = now + kPassOverTime;
      return std::vector<SentStream>();
    }
  };
  std::vector<std::future<std::vector<SentStream>>> answers;
  for (const auto& [id, node] : show.nodes) {
    if (own.role != Role::kReceiver || node.role != Role::kReceiver || node.site != own.site) continue;
    if (id == self || id == own.twin || !node.nmos.listen.is_set()) continue;
    MonoTime& until = passed_over_until_.try_emplace(id, start).first->second;
    if (start >= until) answers.push_back(std::async(std::launch::async, ask_one, &node, &until));
  }
  std::vector<SentStream> sent;
  for (auto& answer : answers) std::ranges::copy(answer.get(), std::back_inserter(sent));
  return sent;
}

}  // namespace framelock::nmos
