#include "show/lookups.h"

#include <sys/mount.h>

#include "io/udp.h"
#include "support/own_network.h"
#include "support/scratch.h"

namespace framelock {
namespace {

TEST(Lookups, ManyNamesCostOneShortWaitWhileTheNameServerIsSilent) {
  Scratch folder;
  in_own_network([&] {
    ASSERT_EQ(unshare(CLONE_NEWNS), 0);
    for (const auto& [name, text] :
         {std::pair<std::string, std::string>("resolv.conf", "nameserver 10.1.0.1\noptions timeout:30\n"),
          {"nsswitch.conf", "hosts: dns\n"}})
      ASSERT_EQ(mount(folder.write(name, text).c_str(), ("/etc/" + name).c_str(), nullptr, MS_BIND, nullptr),
                0);
    const UdpSocket silent(Address{{10, 1, 0, 1}, 53});
    const auto began = std::chrono::steady_clock::now();
    EXPECT_FALSE(ask_in_background("desk.example", 1s));
    for (int router = 0; router < 20; ++router)
      EXPECT_FALSE(ask_briefly("r" + std::to_string(router) + ".example"));
    EXPECT_LT(std::chrono::steady_clock::now() - began, 15s);
  });
}

}  // namespace
}  // namespace framelock
