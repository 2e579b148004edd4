#include "io/certificate.h"

#include <fmt/chrono.h>

#include <boost/asio/ssl/context.hpp>

namespace framelock::http {
namespace {

namespace ssl = boost::asio::ssl;

constexpr std::chrono::seconds kLongestNotice = std::chrono::days(14);

std::time_t time_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

}  // namespace

Certificate::Certificate(std::filesystem::path chain, std::filesystem::path private_key)
    : chain_(std::move(chain)), private_key_(std::move(private_key)) {
  load_if_changed();
  thread_.every(1s, [this] {
    try {
      load_if_changed();
      refusal_.publish({});
    } catch (const std::runtime_error& error) {
      refusal_.publish(error.what());
    }
  });
  thread_.start();
}

void Certificate::load_if_changed() {
  std::error_code missing;
  const FileTimes times{last_write_time(chain_, missing), last_write_time(private_key_, missing)};
  if (times == loaded_times_) return;
  const auto tls = std::make_shared<ssl::context>(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  boost::system::error_code error;
  if (tls->use_certificate_chain_file(chain_, error))
    throw std::runtime_error(fmt::format("certificate {}: {}", chain_.string(), error.message()));
  if (tls->use_private_key_file(private_key_, ssl::context::pem, error) ||
      SSL_CTX_check_private_key(tls->native_handle()) != 1) {
    throw std::runtime_error(
        fmt::format("private key {}: it cannot be read, or is not the certificate's", private_key_.string()));
  }
  const X509* const own = SSL_CTX_get0_certificate(tls->native_handle());
  loaded_.publish({tls, time_of(X509_get0_notBefore(own)), time_of(X509_get0_notAfter(own))});
  loaded_times_ = times;
}

void Certificate::report(std::time_t now, const std::string& node, Status& status) const {
  const auto loaded = loaded_.get();
  status.add("certificate_left_seconds", {}, static_cast<double>(loaded->ends - now));
  // One with a short life is renewed by a program, usually when a third of it is left.
  const std::time_t notice = std::min(kLongestNotice.count(), (loaded->ends - loaded->begins) / 4);
  const bool is_early = now < loaded->begins;
  if (!is_early && now < loaded->ends - notice) return;
  const char* const state = is_early             ? "is not valid until"
                            : now < loaded->ends ? "expires at"
                                                 : "expired at";
  const auto refusal = refusal_.get();
  status.alarm(
      "certificate_expiry", node,
      fmt::format("The certificate {} {} {:%F %T} UTC. Operators cannot connect without a valid one.{}",
                  chain_.string(), state, fmt::gmtime(is_early ? loaded->begins : loaded->ends),
                  refusal->empty() ? "" : " The new files are refused: " + *refusal));
}

}  // namespace framelock::http
