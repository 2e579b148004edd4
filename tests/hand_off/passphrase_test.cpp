#include <fmt/core.h>
#include <gtest/gtest.h>

#include <thread>

#include "show/keys/private_file.h"
#include "sidecar/srt_call.h"
#include "support/command.h"

namespace framelock::sidecar {
namespace {

/// A listener that waits for one call after another, as a sidecar does.
class LivePassphrase : public testing::Test {
 protected:
  void listen(const std::string& options) {
    write_private_file(scratch_ / "listener", "the-old-passphrase\n");
    listener_ = std::jthread([=, this](const std::stop_token& stop) {
      std::vector<std::unique_ptr<SrtCall>> calls;
      const auto say = [this](const std::string& words) { waits_ += words.starts_with("nobody") ? 1 : 0; };
      while (!stop.stop_requested())
        calls.push_back(make_call(url("mode=listener&" + options), SrtCall::Side::kTaker,
                                  scratch_ / "listener", stop, say));
    });
    ASSERT_TRUE(eventually([this] { return waits_ == 1; }));
  }

  static bool gets_in(const std::string& options) {
    const auto call = make_call(url(options), SrtCall::Side::kSender, {}, {}, [](const auto&) {});
    return call != nullptr;
  }

  static SrtUrl url(const std::string& options) {
    return SrtUrl::parse(fmt::format("srt://127.{}.{}.{}:9000?{}", 100 + (getpid() >> 16),
                                     (getpid() >> 8) & 255, getpid() & 255, options));
  }

  SrtLibrary library_;
  Scratch scratch_;
  std::atomic<int> waits_ = 0;
  std::jthread listener_;
};

TEST_F(LivePassphrase, AListenerThatWaitsTakesUpAChangedFile) {
  listen("latency=20000");
  write_private_file(scratch_ / "listener", "the-new-passphrase\n");
  ASSERT_TRUE(eventually([this] { return waits_ >= 2; }));
  EXPECT_FALSE(gets_in("passphrase=the-old-passphrase"));
  EXPECT_TRUE(eventually([] { return gets_in("passphrase=the-new-passphrase"); }));
}

TEST_F(LivePassphrase, NoOptionLetsInACallerThatHasNone) {
  listen("enforced_encryption=0");
  EXPECT_FALSE(gets_in("enforced_encryption=0"));
  EXPECT_TRUE(eventually([] { return gets_in("passphrase=the-old-passphrase"); }));
}

}  // namespace
}  // namespace framelock::sidecar
