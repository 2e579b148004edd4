#pragma once

#include "desk/api/requests.h"
#include "io/http.h"

namespace framelock {

/// Each operator's allowance of requests. A command costs one, and one more for each whole KiB in it.
inline constexpr double kRequestBurst = 5000;
inline constexpr double kRequestsPerSecond = 1000;

inline double cost_of_size(std::string_view body) { return static_cast<double>(body.size() >> 10); }

/// Decides who gets in, and how often. Each refusal throws an ApiError.
class Authorizer {
 public:
  explicit Authorizer(bool tls) : tls_(tls) {}

  /// Returns whether the grants have changed. `now` is the host's Unix time.
  bool follow(const Admissions& admissions, const ShowPtr& show, std::time_t now);
  /// False while this desk may have missed a withdrawal.
  bool is_confirmed(MonoTime now) const { return now < admissions_.confirmed_until; }
  bool was_ever_confirmed() const { return is_confirmed(MonoTime::min()); }

  /// Turns away what a browser sends on behalf of another web site.
  void check_site(const http::Request& request) const;
  static std::string token(const http::Request& request);
  /// Returns the hash of the request's token.
  static std::string token_hash(const http::Request& request);
  /// Null if there is no such token, or no longer.
  const Grant* grant(const std::string& hash) const { return lookup(grants_, hash); }
  /// Why a token that has not been withdrawn no longer grants all that it did. Empty if it does.
  std::string_view lapse_of(const std::string& hash) const;
  const auto& grants() const { return grants_; }
  /// Takes `cost` from the allowance of the token's operator.
  const Grant& admit(MonoTime now, const std::string& hash, double cost);

 private:
  bool tls_;
  Admissions admissions_;
  ShowPtr show_;
  Grants grants_;               ///< What is left of the admissions, by this time and this show.
  std::ptrdiff_t expired_ = 0;  ///< How many of the admissions have.
  std::time_t judged_at_ = 0;
  std::map<std::string, MonoTime> paid_until_;  ///< By hash: when the allowance will be whole again.
};

}  // namespace framelock
