#include "nmos/api.h"

#include <fmt/core.h>

#include <sstream>

#include "io/http_server.h"
#include "show/address_kind.h"

namespace framelock::nmos {
namespace {

Json error_of(const Refusal& refusal) {
  return {{"code", refusal.status}, {"error", refusal.what()}, {"debug", nullptr}};
}

unsigned status_of(const Json& staged) {
  return staged["activation"]["requested_time"].is_null() ? 200 : 202;
}

Refusal not_found() { return Refusal("there is nothing at this path", 404); }

/// One request, as it goes down the path.
class Exchange {
 public:
  Exchange(PatchBay& bay, const Resources& resources, const http::Request& request, ShowTime now,
           const Elsewhere& elsewhere)
      : bay_(bay),
        resources_(resources),
        request_(request),
        now_(now),
        elsewhere_(elsewhere),
        path_(request.path()) {}

  http::Response answer() {
    const std::string root = next();
    if (root.empty()) return list({"x-nmos"});
    if ("/" + root == kRecordPath)
      return get({200, {{"content-type", "application/json"}}, bay_.record(now_)});
    if ("/" + root == kSentPath) return get(sent_response(bay_.sent()));
    if (root != "x-nmos") throw not_found();
    const std::string api = next();
    if (api.empty()) return list({"connection", "node"});
    if (api != "node" && api != "connection") throw not_found();
    const std::string served = api == "node" ? kNodeVersion : kConnectionVersion;
    const std::string version = next();
    if (version.empty()) return list({served});
    if (version != served) throw not_found();
    return api == "node" ? node_api() : connection_api();
  }

 private:
  /// Empty at the end, with a slash or without.
  std::string next() {
    std::string part;
    while (part.empty() && std::getline(path_, part, '/')) continue;
    return part;
  }

  /// The path must end here. Returns the answer to a browser's OPTIONS, and nothing to one of `methods`.
  std::optional<http::Response> allow(const std::vector<std::string>& methods) {
    if (!next().empty()) throw not_found();
    if (request_.method == "OPTIONS") return http::json_response(200, Json::object());
    if (std::ranges::count(methods, request_.method) == 0)
      throw Refusal(request_.method + " is not allowed at this path", 405);
    return std::nullopt;
  }

  http::Response get(const http::Response& response) { return allow({"GET", "HEAD"}).value_or(response); }
  http::Response get_json(const Json& body) { return get(http::json_response(200, body)); }
  http::Response list(std::vector<std::string> names) {
    for (std::string& name : names) name += "/";
    return get_json(names);
  }

  const Resource& resource(const std::string& type, const std::string& id) const {
    const auto found = std::ranges::find(resources_, id, &Resource::id);
    if (found == resources_.end() || found->type + "s" != type) throw not_found();
    return *found;
  }

  http::Response node_api() {
    const std::vector<std::string> kinds{"self", "devices", "sources", "flows", "senders", "receivers"};
    const std::string kind = next();
    if (kind.empty()) return list(kinds);
    if (std::ranges::count(kinds, kind) == 0) throw not_found();
    if (kind == "self") return get_json(resources_.front().to_json());
    if (const std::string id = next(); !id.empty()) {
      const Resource& one = resource(kind, id);
      const std::string part = next();
      if (part.empty()) return get_json(one.to_json());
      if (part != "target" || kind != "receivers") throw not_found();
      if (auto options = allow({"PUT"})) return *options;
      throw Refusal("IS-04 v1.3 has deprecated this; connect with IS-05", 501);
    }
    Json all = Json::array();
    for (const Resource& resource : resources_) {
      if (resource.type + "s" == kind) all.push_back(resource.to_json());
    }
    return get_json(all);
  }

  http::Response connection_api() {
    const std::string way = next();
    if (way.empty()) return list({"bulk", "single"});
    if (way != "bulk" && way != "single") throw not_found();
    const std::string kind = next();
    if (kind.empty()) return list({"receivers", "senders"});
    if (kind != "senders" && kind != "receivers") throw not_found();
    if (way == "bulk") return bulk(kind);
    if (const std::string id = next(); !id.empty()) return single(resource(kind, id));
    std::vector<std::string> ids;
    for (const Resource& resource : resources_) {
      if (resource.type + "s" == kind) ids.push_back(resource.id);
    }
    return list(ids);
  }

  http::Response single(const Resource& resource) {
    const Stream& stream = bay_.stream(resource.id);
    const std::string part = next();
    if (part.empty()) {
      std::vector<std::string> parts{"constraints", "staged", "active", "transporttype"};
      if (stream.is_sender()) parts.emplace_back("transportfile");
      return list(parts);
    }
    if (part == "constraints") return get_json(constraints_of(stream, bay_.machine()));
    if (part == "active") return get_json(to_json(stream, bay_.active(stream)));
    if (part == "transporttype") return get_json(kTransport);
    if (part == "transportfile" && stream.is_sender()) {
      return get({200,
                  {{"content-type", "application/sdp"}, {"cache-control", "no-cache"}},
                  transport_file_of(bay_, stream, resource.version)});
    }
    if (part != "staged") throw not_found();
    if (request_.method != "PATCH") return get_json(bay_.staged(stream));
    allow({"PATCH"});
    const PatchBay::Answer answer = bay_.patch({{stream.id, change()}}, now_, elsewhere_).front();
    if (const auto* const refusal = std::get_if<Refusal>(&answer)) throw Refusal(*refusal);
    return http::json_response(status_of(std::get<Json>(answer)), std::get<Json>(answer));
  }

  http::Response bulk(const std::string& kind) {
    if (auto options = allow({"POST"})) return *options;
    const Json body = change();
    const auto is_entry = [](const Json& entry) {
      return entry.contains("id") && entry["id"].is_string() && entry.contains("params");
    };
    if (!body.is_array() || !std::all_of(body.begin(), body.end(), is_entry))
      throw Refusal("the body must be a list of objects, each with an id and params");
    // A node has streams of one kind only, so under the other every id is unknown.
    const bool is_own_kind = (kind == "senders") == (bay_.node().role == Role::kReceiver);
    std::vector<PatchBay::Patch> patches;
    for (const Json& entry : body) patches.push_back({is_own_kind ? entry["id"] : "", entry["params"]});
    Json results = Json::array();
    for (const PatchBay::Answer& answer : bay_.patch(patches, now_, elsewhere_)) {
      const auto* const refusal = std::get_if<Refusal>(&answer);
      Json result =
          refusal != nullptr ? error_of(*refusal) : Json{{"code", status_of(std::get<Json>(answer))}};
      result["id"] = body[results.size()]["id"];
      results.push_back(std::move(result));
    }
    return http::json_response(200, results);
  }

  /// The body, if its sender may change things.
  Json change() const {
    if (!is_accepted_change(bay_.node(), request_))
      throw Refusal(fmt::format("{} is not in the `nmos.accept` of {}", request_.peer, bay_.node().name),
                    403);
    return parse_json(request_.body);
  }

  PatchBay& bay_;
  const Resources& resources_;
  const http::Request& request_;
  ShowTime now_;
  const Elsewhere& elsewhere_;
  std::istringstream path_;
};

}  // namespace

/// NMOS lets any web page call it, so unless loopback is listed, a browser on this machine is not trusted.
bool is_accepted_change(const NodeConfig& node, const http::Request& request) {
  const std::vector<Address>& accept = node.nmos.accept;
  const auto peer = Address::parse_ip(request.peer);
  if (!peer || (request.method != "PATCH" && request.method != "POST")) return false;
  return accept.empty() ? is_loopback(*peer) && request.header("origin").empty()
                        : std::ranges::count(accept, *peer) > 0;
}

http::Response refusal_response(const Refusal& refusal) {
  return http::json_response(refusal.status, error_of(refusal));
}

http::Response sent_response(std::span<const SentStream> streams) {
  Json list = Json::array();
  for (const SentStream& sent : streams) {
    list.push_back({{"to", sent.to.to_string()},
                    {"from", sent.from ? sent.from->ip_string() : ""},
                    {"name", sent.name}});
    if (sent.order) list.back()["order"] = time_text(*sent.order);
  }
  return http::json_response(200, list);
}

std::vector<SentStream> read_sent(std::string_view text, Id receiver) {
  std::vector<SentStream> streams;
  for (const Json& sent : parse_json(text)) {
    streams.push_back({Address::parse(sent.at("to").get<std::string>()).value(),
                       Address::parse_ip(sent.at("from").get<std::string>()), receiver,
                       sent.at("name").get<std::string>()});
    if (sent.contains("order")) streams.back().order = ShowTime(read_time(sent["order"]));
  }
  return streams;
}

http::Response answer(PatchBay& bay, const Resources& resources, const http::Request& request, ShowTime now,
                      const Elsewhere& elsewhere) {
  try {
    return Exchange(bay, resources, request, now, elsewhere).answer();
  } catch (const Refusal& refusal) {
    return refusal_response(refusal);
  }
}

}  // namespace framelock::nmos
