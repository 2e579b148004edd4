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

class Renewal : public testing::Test {
 protected:
  void certify(const std::string& host, const std::string& flags = "-noenc") const {
    const std::string command = fmt::format(
        "cd {} && openssl req -new -newkey ed25519 -subj /CN=desk -addext subjectAltName=DNS:{} -keyout key "
        "-out request {} 2>log && openssl x509 -req -in request -key key -passin pass:secret "
        "-copy_extensions copy -days {} -out pem 2>log",
        (folder / "").string(), host, flags, days);
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(concurrency-mt-unsafe)
  }
  static bool is_refused(const Certificate& certificate, std::string_view cause) {
    return eventually([&] {
      Status status;
      certificate.report(std::time(nullptr), "desk", status);
      return !status.alarms.empty() && status.alarms.front().kind == "certificate_refused" &&
             status.alarms.front().text.find(cause) != std::string::npos;
    });
  }

  Scratch folder;
  int days = 90;
};

TEST_F(Renewal, ThatClientsWouldRefuseLeavesTheGoodCertificateInUse) {
  certify("desk.test");
  const Certificate certificate(folder / "pem", folder / "key", "desk.test");
  const auto good = certificate.context();
  certify("other.test");
  EXPECT_TRUE(is_refused(certificate, "is not for desk.test"));
  days = -1;
  certify("desk.test");
  EXPECT_TRUE(is_refused(certificate, "has expired"));
  days = 90;
  certify("desk.test", "-passout pass:secret");
  EXPECT_TRUE(is_refused(certificate, "has a passphrase"));
  EXPECT_EQ(certificate.context(), good);
  certify("desk.test");
  EXPECT_TRUE(eventually([&] { return certificate.context() != good; }));
}

TEST_F(Renewal, ReplacesOneThatWasForAnotherName) {
  certify("other.test");
  const Certificate certificate(folder / "pem", folder / "key", "desk.test");
  const auto wrong = certificate.context();
  certify("desk.test");
  EXPECT_TRUE(eventually([&] { return certificate.context() != wrong; }));
}

}  // namespace
}  // namespace framelock::http
