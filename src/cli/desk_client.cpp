#include "cli/desk_client.h"

#include <fmt/format.h>

#include "access/token_file.h"
#include "desk/desk.h"
#include "io/certificate.h"
#include "setup/home.h"
#include "show/address_kind.h"
#include "show/draft.h"
#include "show/hosts.h"
#include "show/setting.h"
#include "show/show_file.h"
#include "time/timecode.h"

namespace framelock {
namespace {

/// The desk's own word that it did nothing.
struct DeskError : InputError {
  using InputError::InputError;
};

constexpr Duration kTimeout = kAnswerTimeout + 7s;

/// The one that is named, or else the first in the file.
const NodeConfig& choose_desk(const Show& show, const std::string& name) {
  if (!name.empty()) return find_node(show, name, Role::kDesk);
  for (const Id id : show.node_order) {
    if (show.nodes.at(id).role == Role::kDesk) return show.nodes.at(id);
  }
  throw InputError("the show has no desk");
}

std::string host_of(const NodeConfig& desk) {
  const ApiConfig& api = desk.api;
  if (!is_wildcard(api.listen))
    return api.host_name.empty() || api.certificate.empty() ? api.listen.ip_string() : api.host_name;
  if (!api.host_name.empty() && http::may_be_for(api.certificate, api.host_name)) return api.host_name;
  // The certificate is for its `address`, so its own network's comes last.
  std::vector<Endpoint> ends = desk.paths;
  std::ranges::rotate(ends, ends.begin() + 1);
  for (const Endpoint& end : ends) {
    if (end.address.is_set() && !is_loopback(end.address) &&
        http::may_be_for(api.certificate, end.address.ip_string()))
      return end.address.ip_string();
  }
  return "localhost";
}

http::Remote remote_of(const NodeConfig& desk) {
  const ApiConfig& api = desk.api;
  std::error_code unreadable;
  return {host_of(desk), api.listen.port, !api.certificate.empty(),
          std::filesystem::exists(api.certificate, unreadable) ? api.certificate : ""};
}

/// A press must not wait for a name server, so other nodes' names are not looked up. Null if a desk cannot be
/// found without one.
ShowPtr load_without_lookups(const std::filesystem::path& file) try {
  Hosts hosts(
      [](const std::string& name) {
        return names_loopback(name) ? ask_briefly(name) : std::vector<Address>();
      },
      "", IfUnknown::kStandIn);
  Show show = read_draft(read_text_file(file), file, &hosts, {}, Reading::kInForce).show;
  const auto needs_lookup = [](const auto& node) {
    const NodeConfig& desk = node.second;
    return desk.role == Role::kDesk && (desk.api.host_name.empty() || host_of(desk) != desk.api.host_name) &&
           (is_wildcard(desk.api.listen) ? std::ranges::any_of(desk.paths, is_stand_in, &Endpoint::address)
                                         : is_stand_in(desk.api.listen));
  };
  return std::ranges::any_of(show.nodes, needs_lookup) ? nullptr
                                                       : std::make_shared<const Show>(std::move(show));
} catch (const InputError&) {
  return nullptr;
}

std::string read_token(const std::filesystem::path& file) {
  std::string text = read_text_file(file);
  // Windows marks a text's encoding at its start, and PowerShell writes UTF-16, where ASCII has zeros
  // between.
  for (const std::string_view mark : {"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"}) {
    if (!text.starts_with(mark)) continue;
    text.erase(0, mark.size());
    std::erase(text, '\0');
  }
  CLI::detail::trim(text);
  if (text.empty() || !std::ranges::all_of(text, [](char letter) { return letter > ' ' && letter <= '~'; }))
    throw InputError(file.string() + ": it must hold a token, and nothing else");
  return text;
}

http::Request json_post(const std::string& target, const nlohmann::json& body) {
  return {"POST", target, {{"content-type", "application/json"}}, body.dump()};
}

}  // namespace

std::string query_of(std::span<CLI::Option* const> options) {
  std::string query;
  for (const CLI::Option* option : options) {
    const auto value = option->as<std::string>();
    const std::vector<std::uint8_t> bytes(value.begin(), value.end());
    if (!bytes.empty()) query += fmt::format("{}=%{:02x}&", option->get_single_name(), fmt::join(bytes, "%"));
  }
  return query;
}

std::string describe_time(const nlohmann::json& moment) {
  const std::string today =
      Timecode{std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now())}.date();
  const std::string date = moment.value("date", today);
  return fmt::format("{}{} UTC", date == today ? "" : date + " ", moment.value("timecode", ""));
}

void add_show_option(CLI::App& command, std::string& show_file) {
  show_file = "show.toml";
  command.add_option("-s,--show", show_file, "The show file")
      ->envname("FRAMELOCK_SHOW")
      ->capture_default_str();
}

ShowPtr show_in_use(const std::string& file) try {
  ShowPtr copy = load_show(file);
  const auto is_in_copy = [&](const Home& home) { return copy->nodes.contains(home.node()); };
  const ShowPtr last = std::ranges::all_of(Home::all_for(file), is_in_copy) ? nullptr : show_run_here(file);
  if (!last) return copy;
  // A node may have joined since the copy was made.
  Show show = *copy;
  for (const Id id : last->node_order) {
    if (show.nodes.emplace(id, last->nodes.at(id)).second) show.node_order.push_back(id);
  }
  return std::make_shared<const Show>(std::move(show));
} catch (const InputError& error) {
  ShowPtr last = show_run_here(file);
  if (std::error_code missing; !last && std::filesystem::file_size(file, missing) == 0) {
    throw InputError(file +
                     " is empty, perhaps by a `>`, so it names no desk. Give --desk URL and --token-file");
  }
  if (!last) throw;
  fmt::print(stderr, "Going by version {} of the show, since {}\n", last->version, error.what());
  return last;
}

DeskClient::DeskClient(CLI::App& command) {
  add_show_option(command, show_file_);
  command.add_option("--desk", desk_, "A desk's name in the show, or its URL")->envname("FRAMELOCK_DESK");
  command.add_option(
      "--token-file", token_file_,
      "Your token (default: $FRAMELOCK_TOKEN, or the one that `init` left in the secrets folder)");
  command.add_option("--ca-file", authority_, "A certificate to trust, beside the system's");
}

nlohmann::json DeskClient::post(const std::string& target, const nlohmann::json& body) const {
  return nlohmann::json::parse(call(json_post(target, body)).body);
}

nlohmann::json DeskClient::post_bytes(const std::string& target, Bytes body) const {
  const http::Request request{
      "POST", target, {{"content-type", "application/x-protobuf"}}, {body.begin(), body.end()}};
  return nlohmann::json::parse(call(request, {}, {}, 5min).body);
}

nlohmann::json DeskClient::post_dated(const std::string& target, nlohmann::json body) const {
  const auto pressed = std::chrono::steady_clock::now();
  bool was_sent = false;
  const auto date = [&](const http::Response& response) -> std::optional<http::Request> {
    if (response.status != 200) return std::nullopt;
    const auto clock = nlohmann::json::parse(response.body);
    // A desk that has no clock says so in its answer to the command.
    if (const nlohmann::json ms = clock.value("ms", nlohmann::json()); !ms.is_null())
      body["pressed_ms"] = ms.get<std::int64_t>() - (std::chrono::steady_clock::now() - pressed) / 1ms;
    was_sent = true;
    return json_post(target, body);
  };
  try {
    return nlohmann::json::parse(call({.target = "/v1/clock"}, {}, date).body);
  } catch (const DeskError&) {
    throw;
  } catch (const std::exception& error) {
    if (!was_sent) throw;
    return {{"result", "unknown"}, {"reason", fmt::format("the desk did not answer: {}", error.what())}};
  }
}

std::pair<http::Remote, std::string> DeskClient::access(const std::string& desk) const {
  const std::string& wanted = desk_.empty() ? desk : desk_;
  const char* from_environment =
      std::getenv("FRAMELOCK_TOKEN");  // NOLINT(concurrency-mt-unsafe): one thread.
  std::string token = from_environment == nullptr ? "" : from_environment;
  if (!token_file_.empty()) token = read_token(token_file_);
  if (from_environment != nullptr && token.empty())
    throw InputError("FRAMELOCK_TOKEN is empty; give it a token, or unset it to use the engineer's");

  const bool is_url = wanted.find("://") != std::string::npos;
  if (!show_ && (!is_url || token.empty())) {
    show_ = may_be_broken_ ? show_in_use(show_file_) : load_without_lookups(show_file_);
    if (!show_) show_ = load_show(show_file_);
  }
  if (token.empty()) token = read_token(local_token_file(show_->secrets));
  http::Remote remote = is_url ? http::Remote::parse(wanted) : remote_of(choose_desk(*show_, wanted));
  if (!authority_.empty()) remote.authority = authority_;
  if (!remote.tls && !names_loopback(remote.host)) {
    throw InputError(fmt::format("{}: a token leaves this machine only over https", wanted));
  }
  return {remote, token};
}

http::Response DeskClient::call(http::Request request, const http::TakePart& take_part,
                                const http::FollowUp& follow_up, Duration further_patience) const {
  const auto [remote, token] = access();
  const std::string bearer = request.headers["authorization"] = "Bearer " + token;
  http::Response response =
      http::fetch(remote, request, kTimeout + further_patience, take_part, [&](const http::Response& first) {
        std::optional<http::Request> next = follow_up ? follow_up(first) : std::nullopt;
        if (next) next->headers["authorization"] = bearer;
        return next;
      });
  if (response.status / 100 == 2) return response;
  const auto body = nlohmann::json::parse(response.body, nullptr, false);
  if (body.contains("error")) throw DeskError(body["error"].get<std::string>());
  throw InputError(fmt::format("{}:{} answers {}: is it a desk?", remote.host, remote.port, response.status));
}

}  // namespace framelock
