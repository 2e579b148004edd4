#include "io/certificate.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/command.h"
#include "support/scratch.h"

namespace framelock::http {
namespace {

using testing::HasSubstr;

TEST(Certificate, RaisesAnAlarmNearItsEndAndIsRenewedInPlace) {
  const Scratch folder;
  const auto certify = [&](int days) {
    const std::string command = fmt::format(
        "cd {} && openssl req -x509 -newkey ed25519 -noenc -subj /CN=desk -keyout key -out pem -days {} "
        "2>log",
        (folder / "").string(), days);
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(concurrency-mt-unsafe)
  };
  certify(90);
  const Certificate certificate(folder / "pem", folder / "key");
  const auto alarm_on_day = [&](std::time_t day) {
    Status status;
    certificate.report(std::time(nullptr) + day * 86'400, "desk", status);
    return status.alarms.empty() ? "" : status.alarms.front().text;
  };
  EXPECT_THAT(alarm_on_day(-1), HasSubstr("is not valid until"));
  EXPECT_EQ(alarm_on_day(75), "");
  EXPECT_THAT(alarm_on_day(77), HasSubstr("expires at"));
  EXPECT_THAT(alarm_on_day(91), HasSubstr("expired at"));

  const auto first = certificate.context();
  std::filesystem::remove(folder / "pem");
  EXPECT_TRUE(eventually([&] { return alarm_on_day(77).find("are refused") != std::string::npos; }));
  EXPECT_EQ(certificate.context(), first);
  certify(365);
  EXPECT_TRUE(eventually([&] { return alarm_on_day(77).empty(); }));
  EXPECT_NE(certificate.context(), first);
}

}  // namespace
}  // namespace framelock::http
