#include "desk/api/api_server.h"

#include <spdlog/spdlog.h>

#include "desk/api/api.h"
#include "desk/api/panels/panels.h"
#include "desk/api/panels/tally.h"
#include "io/certificate.h"
#include "io/priority.h"
#include "show/address_kind.h"

namespace framelock {
namespace {

constexpr Duration kAdmissionsPeriod = 10ms;

/// No other site may frame, read or script a page of the desk's.
http::Headers protective_headers() {
  return {{"content-security-policy",
           "default-src 'self'; img-src 'self' blob: data:; frame-ancestors 'none'; base-uri 'none'; "
           "form-action 'none'; object-src 'none'"},
          {"cross-origin-resource-policy", "same-origin"},
          {"cross-origin-opener-policy", "same-origin"},
          {"x-content-type-options", "nosniff"},
          {"referrer-policy", "no-referrer"},
          {"cache-control", "no-store"}};
}

/// As docs/security.md asks of its certificate.
std::string certified_host(const NodeConfig& desk) {
  if (!desk.api.host_name.empty()) return desk.api.host_name;
  return (is_wildcard(desk.api.listen) ? desk.paths.at(1).address : desk.api.listen).ip_string();
}

}  // namespace

struct ApiServer::Parts {
  Parts(Desk& desk, Historian& historian, const Platform& clock,
        std::deque<DeskHandle::FormerShow> former_shows)
      : context(desk, clock),
        tokens(desk.tokens()),
        viewers(context, desk),
        listeners(context, desk),
        api(context, streams, historian, desk),
        tally(context, desk) {
    context.desk_handle.recall(std::move(former_shows));
    follow_admissions();
    context.desk_handle.on_show = [this] { follow_admissions(); };
    const ApiConfig& config = desk.self().api;
    const auto certificate = http::serve(context.thread,
                                         {.listen = config.listen,
                                          .certificate = config.certificate,
                                          .private_key = config.private_key,
                                          .headers = protective_headers(),
                                          .host = certified_host(desk.self())},
                                         api);
    if (certificate) {
      desk.add_reporter([certificate, &desk](Status& status) {
        certificate->report(std::time(nullptr), desk.self().name, status);
      });
    }
    spdlog::info("operators: {}://{}", config.certificate.empty() ? "http" : "https",
                 config.listen.to_string());
    context.thread.every(kAdmissionsPeriod, [this] { follow_admissions(); });
    context.thread.post([] { set_urgency(Urgency::kRouting); });
    context.thread.start();
  }
  ~Parts() { context.thread.stop(); }

  void follow_admissions() {
    const auto admissions = tokens.admissions().get();
    if (context.authorizer.follow(*admissions, context.desk_handle.show(), std::time(nullptr)))
      streams.close_withdrawn();
    if (context.authorizer.was_ever_confirmed() || context.desk_handle.now() > started + kTokenLease)
      api.open();
  }

  ApiContext context;
  const TokenSync& tokens;
  MonoTime started = context.desk_handle.now();
  Viewers viewers;
  Listeners listeners;
  Streams streams{context, viewers, listeners};
  Api api;
  Panels panels{context};
  Tally tally;
};

ApiServer::ApiServer(Desk& desk, Historian& historian, const Platform& clock,
                     std::deque<DeskHandle::FormerShow> former_shows)
    : parts_(std::make_unique<Parts>(desk, historian, clock, std::move(former_shows))) {}
ApiServer::~ApiServer() = default;

}  // namespace framelock
