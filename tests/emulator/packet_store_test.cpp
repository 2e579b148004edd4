#include "drill/emulator/packet_store.h"

#include "support/resident.h"

namespace framelock {
namespace {

TEST(PacketStore, TakesNoHugePageOnceItHasStarted) {
  constexpr std::size_t kPage = PacketStore::kPageBytes;
  PacketStore store(kPage, 4 * kPage);
  std::uint8_t* first = store.room(kPage).data();
  EXPECT_EQ(resident_bytes(first, 4 * kPage), kPage);
  store.keep(kPage, MonoTime::max());
  store.room(1)[0] = 1;
  EXPECT_EQ(resident_bytes(first, 4 * kPage), kPage + getpagesize());
}

}  // namespace
}  // namespace framelock
