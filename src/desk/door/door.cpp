#include "desk/door/door.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "desk/door/api.h"
#include "desk/door/panels/panels.h"
#include "desk/door/panels/tally.h"
#include "io/priority.h"

namespace framelock {
namespace {

constexpr Duration kTokenCheckPeriod = 100ms;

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

/// Changes whenever the file does, or its permissions.
auto version_of(const std::filesystem::path& file) {
  struct stat facts {};
  stat(file.c_str(), &facts);
  return std::tuple(facts.st_ino, facts.st_size, facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
}

}  // namespace

struct Door::Parts {
  Parts(Desk& desk, FaultLayer clock)
      : way(desk, std::move(clock)), secrets(desk.show().secrets), viewers(way, desk) {
    way.guard.set_grants(read_grants(secrets));
    const DoorConfig& config = desk.self().door;
    http::serve(way.thread, {config.listen, config.certificate, config.private_key, protective_headers()},
                api);
    spdlog::info("operators: {}://{}", config.certificate.empty() ? "http" : "https",
                 config.listen.to_string());
    files.every(kTokenCheckPeriod, [this] { check_tokens(); });
    files.start();
    way.thread.post([] { set_urgency(Urgency::kRouting); });
    way.thread.start();
  }
  ~Parts() { way.thread.stop(); }

  /// A damaged file leaves the old tokens in force, since locking every operator out would stop the show.
  /// It is tried again, in case the fault was not in the file.
  void check_tokens() {
    const auto version = version_of(token_file(secrets));
    if (version == tokens_version) return;
    std::string trouble;
    try {
      way.thread.post([this, grants = read_grants(secrets)] {
        way.guard.set_grants(grants);
        streams.close_withdrawn();
      });
      tokens_version = version;
    } catch (const std::exception& error) {
      trouble = error.what();
    }
    way.status->alarm("tokens_unreadable", token_file(secrets).filename(), trouble);
  }

  Doorway way;
  std::filesystem::path secrets;
  decltype(version_of({})) tokens_version = version_of(token_file(secrets));
  Viewers viewers;
  Streams streams{way, viewers};
  Api api{way, streams};
  Panels panels{way};
  Tally tally{way};
  ServiceThread files;  ///< A slow disk must not hold up a take.
};

Door::Door(Desk& desk, FaultLayer clock) : parts_(std::make_unique<Parts>(desk, std::move(clock))) {}
Door::~Door() = default;

}  // namespace framelock
