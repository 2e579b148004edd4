#include "drill/run/fallbacks.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "drill/judge/fallbacks.h"
#include "io/http_client.h"
#include "schedule/fallback.h"

namespace framelock::drill {
namespace {

std::vector<Switch> fetch_from(const Address& desk, const std::string& token) {
  std::vector<Switch> fallbacks;
  for (std::string cursor;;) {
    const http::Response response =
        http::fetch({desk.ip_string(), desk.port},
                    {.target = fmt::format("/v1/as-run?operator={}{}", kFallbackOperator, cursor),
                     .headers = {{"authorization", "Bearer " + token}}});
    if (response.status != 200) throw std::runtime_error(response.body);
    const auto page = nlohmann::json::parse(response.body);
    for (const auto& cut : page.at("cuts")) {
      Sources sources;
      for (const auto& name : cut.at("cameras")) sources.push_back(id_of(name.get<std::string>()));
      fallbacks.push_back(logged_fallback({cut.at("sender"), cut.at("sequence")}, cut.at("frame"),
                                          id_of(cut.at("output").get<std::string>()), sources));
    }
    if (page.at("next").is_null()) return fallbacks;
    cursor = "&before=" + page.at("next").get<std::string>();
  }
}

}  // namespace

std::vector<Switch> fetch_fallbacks(const Show& show, const std::string& token) {
  if (!has_fallbacks(show)) return {};
  std::string trouble = "the show has no desk";
  for (const auto& [id, node] : show.nodes) {
    try {
      if (node.role == Role::kDesk) return fetch_from(node.api.listen, token);
    } catch (const std::exception& error) {
      trouble = error.what();
    }
  }
  throw std::runtime_error(trouble);
}

}  // namespace framelock::drill
