#include "io/certificate.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/ssl/context.hpp>

#include "time/calendar.h"

namespace framelock::http {
namespace {

namespace ssl = boost::asio::ssl;

constexpr std::chrono::seconds kLongestNotice = std::chrono::days(14);

std::time_t time_of(const ASN1_TIME* time) {
  std::tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  const std::chrono::sys_days day =
      std::chrono::year(1900 + parts.tm_year) / (parts.tm_mon + 1) / parts.tm_mday;
  return (day.time_since_epoch() + parts.tm_hour * 1h + parts.tm_min * 1min + parts.tm_sec * 1s) / 1s;
}

bool is_for(ssl::context& tls, const std::string& host) {
  X509* const own = SSL_CTX_get0_certificate(tls.native_handle());
  return X509_check_ip_asc(own, host.c_str(), 0) == 1 ||
         X509_check_host(own, host.c_str(), 0, 0, nullptr) == 1;
}

}  // namespace

Certificate::Certificate(std::filesystem::path chain, std::filesystem::path private_key, std::string host)
    : chain_(std::move(chain)), private_key_(std::move(private_key)), host_(std::move(host)) {
  load_if_changed();
  thread_.every(1s, [this] {
    try {
      load_if_changed();
      failed_looks_ = 0;
      refusal_.publish({});
    } catch (const std::runtime_error& error) {
      // One look may fall between the two files of a renewal.
      if (++failed_looks_ > 1) refusal_.publish(error.what());
    }
  });
  thread_.start();
}

void Certificate::load_if_changed() {
  std::error_code missing;
  const FileTimes times{last_write_time(chain_, missing), last_write_time(private_key_, missing)};
  if (times == loaded_times_ && access(chain_.c_str(), R_OK) == 0 && access(private_key_.c_str(), R_OK) == 0)
    return;
  const auto tls = std::make_shared<ssl::context>(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls->native_handle(), TLS1_2_VERSION);
  // OpenSSL would otherwise wait for a passphrase at the terminal.
  tls->set_password_callback([](auto... /*size_and_purpose*/) { return std::string(); });
  boost::system::error_code error;
  if (tls->use_certificate_chain_file(chain_, error))
    throw std::runtime_error(fmt::format("certificate {}: {}", chain_.string(), error.message()));
  if (tls->use_private_key_file(private_key_, ssl::context::pem, error) ||
      SSL_CTX_check_private_key(tls->native_handle()) != 1) {
    throw std::runtime_error(
        fmt::format("private key {}: it cannot be read, has a passphrase, or is not the certificate's",
                    private_key_.string()));
  }
  const auto life_of = [](const X509* one) {
    return Life{time_of(X509_get0_notBefore(one)), time_of(X509_get0_notAfter(one))};
  };
  std::vector lives{life_of(SSL_CTX_get0_certificate(tls->native_handle()))};
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(tls->native_handle(), &issuers);
  for (int at = 0; at < sk_X509_num(issuers); ++at) lives.push_back(life_of(sk_X509_value(issuers, at)));
  Loaded next{tls, std::move(lives)};
  if (loaded_times_) check_renewal(next);
  loaded_.publish(std::move(next));
  loaded_times_ = times;
}

void Certificate::check_renewal(const Loaded& next) const {
  const auto is_valid = [now = std::time(nullptr)](const Loaded& one) {
    // An issuer's that has expired may be one that no client needs.
    return one.lives.front().begins <= now && now < one.lives.front().ends;
  };
  const auto in_use = loaded_.get();
  const auto refuse = [&](std::string_view cause) {
    throw std::runtime_error(fmt::format("certificate {}: {}", chain_.string(), cause));
  };
  if (!is_valid(*in_use)) return;
  if (!is_valid(next)) refuse("it has expired, or is not valid yet");
  if (!host_.empty() && is_for(*in_use->context, host_) && !is_for(*next.context, host_))
    refuse("it is not for " + host_);
}

void Certificate::report(std::time_t now, const std::string& node, Status& status) const {
  const auto loaded = loaded_.get();
  const std::vector<Life>& lives = loaded->lives;
  status.add("certificate_left_seconds", {},
             static_cast<double>(std::ranges::min(lives, {}, &Life::ends).ends - now));
  const auto due = std::ranges::find_if(lives, [&](const Life& life) {
    // One with a short life is renewed by a program, usually when a third of it is left.
    return now < life.begins ||
           now >= life.ends - std::min(kLongestNotice.count(), (life.ends - life.begins) / 4);
  });
  const auto refusal = refusal_.get();
  if (due != lives.end()) {
    const bool is_early = now < due->begins;
    const char* const state = is_early ? "is not valid until" : now < due->ends ? "expires at" : "expired at";
    status.alarm(
        "certificate_expiry", node,
        fmt::format("{} {} {} {} UTC. Operators cannot connect without a valid one.{}",
                    due == lives.begin() ? "The certificate" : "An issuer's certificate in", chain_.string(),
                    state,
                    date_and_time_text(std::chrono::sys_seconds((is_early ? due->begins : due->ends) * 1s)),
                    refusal->empty() ? "" : " The new files are refused: " + *refusal));
  } else if (!refusal->empty()) {
    status.alarm("certificate_refused", node,
                 "The old certificate stays in use, but the desk could not start again: " + *refusal);
  }
}

bool may_be_for(const std::filesystem::path& certificate, const std::string& host) {
  ssl::context tls(ssl::context::tls_server);
  boost::system::error_code error;
  return tls.use_certificate_chain_file(certificate, error) || is_for(tls, host);
}

}  // namespace framelock::http
