#include "nmos/registration.h"

#include <fmt/core.h>

#include <set>

namespace framelock::nmos {
namespace {

std::string path_of(const std::string& rest) {
  return fmt::format("/x-nmos/registration/{}/{}", kNodeVersion, rest);
}

bool is_success(const http::Response& response) { return response.status / 100 == 2; }

/// Such a request must not be made again as it is. The others are no verdict on its body, and may come from a
/// proxy whose registry has yet to start.
bool is_refusal(const http::Response& response) {
  return response.status / 100 == 4 && !std::set<unsigned>{404, 408, 409, 429}.contains(response.status);
}

std::string cause_of(const http::Response& response) {
  constexpr std::size_t kMostQuoted = 200;
  return fmt::format("it answers {} {}", response.status, response.body.substr(0, kMostQuoted));
}

void remove(const std::string& type, const std::string& id, const Registration::Ask& ask) {
  const http::Response response = ask({"DELETE", path_of(fmt::format("resource/{}s/{}", type, id))});
  if (!is_success(response) && response.status != 404) throw std::runtime_error(cause_of(response));
}

}  // namespace

bool Registration::step(const Resources& resources, MonoTime now, const Ask& ask) {
  if (now < retry_due_) return false;
  try {
    if (!make_request(resources, now, ask)) return false;
    failure_.clear();
    retry_interval_ = kRetryInterval;
  } catch (const std::exception& error) {
    failure_ = error.what();
    retry_due_ = now + retry_interval_;
    retry_interval_ = std::min(2 * retry_interval_, kLongestRetryInterval);
  }
  return true;
}

void Registration::withdraw(const Ask& ask, const std::function<bool()>& is_late) {
  for (; !entries_.empty(); entries_.pop_back()) {
    if (entries_.size() == 1 || !is_late()) remove(entries_.back().type, entries_.back().id, ask);
  }
}

void Registration::forget_refusals() {
  refused_node_.reset();
  for (Entry& entry : entries_) {
    if (!entry.refusal.empty()) entry.version = {};
  }
}

bool Registration::make_request(const Resources& resources, MonoTime now, const Ask& ask) {
  if (entries_.empty()) heartbeat_due_ = now + kHeartbeatInterval;
  if (now >= heartbeat_due_) {
    const http::Response response = ask({"POST", path_of("health/nodes/" + entries_.front().id)});
    if (response.status == 404) entries_.clear();  // It has restarted, or given this node up.
    if (response.status != 404 && !is_success(response)) throw std::runtime_error(cause_of(response));
    heartbeat_due_ = now + kHeartbeatInterval;
    return true;
  }

  std::set<std::string_view> present;
  for (const Resource& resource : resources) present.insert(resource.id);
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (present.contains(entry->id)) continue;
    remove(entry->type, entry->id, ask);
    entries_.erase(std::next(entry).base());
    return true;
  }

  std::map<std::string_view, ShowTime> versions;
  for (const Entry& entry : entries_) versions[entry.id] = entry.version;
  const auto is_news = [&](const Resource& resource) { return versions[resource.id] != resource.version; };
  const auto news = std::ranges::find_if(resources, is_news);
  if (news == resources.end() || (refused_node_ && refused_node_->version == news->version)) return false;
  add(*news, ask);
  return true;
}

void Registration::add(const Resource& resource, const Ask& ask) {
  const Json body{{"type", resource.type}, {"data", resource.to_json()}};
  const http::Response response =
      ask({"POST", path_of("resource"), {{"content-type", "application/json"}}, body.dump()});
  const bool is_refused = is_refusal(response) || (response.status == 409 && !entries_.empty());
  if (!is_success(response) && !is_refused) throw std::runtime_error(cause_of(response));
  refused_node_.reset();
  if (is_refused && entries_.empty()) {
    refused_node_ = {resource.type, resource.id, resource.version, cause_of(response)};
    return;
  }
  // What it has from before this node's restart may list streams that are gone.
  if (entries_.empty() && response.status == 200 && !has_cleared_) {
    remove(resource.type, resource.id, ask);
    has_cleared_ = true;
    return;
  }
  // To a registry that has just restarted, this was a new node. Its heartbeats will not show that all else is
  // gone, and nor need this answer, if it is to a retry.
  if (resource.type == "node" && !is_refused) {
    for (Entry& entry : entries_) entry.version = {};
  }
  auto entry = std::ranges::find(entries_, resource.id, &Entry::id);
  if (entry == entries_.end()) entry = entries_.insert(entry, {resource.type, resource.id});
  entry->version = resource.version;
  entry->refusal = is_refused ? fmt::format("for the {} {}, {}", resource.type,
                                            resource.data.value("label", ""), cause_of(response))
                              : "";
}

std::string Registration::trouble() const {
  if (refused_node_ && failure_.empty()) return refused_node_->refusal;
  const auto refused =
      std::ranges::find_if(entries_, [](const Entry& entry) { return !entry.refusal.empty(); });
  return !failure_.empty() || refused == entries_.end() ? failure_ : refused->refusal;
}

}  // namespace framelock::nmos
