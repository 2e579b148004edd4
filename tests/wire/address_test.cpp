#include "wire/address.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace framelock {
namespace {

RC_GTEST_PROP(Address, ComesBackFromItsText, (bool v6)) {
  Address address{*rc::gen::arbitrary<decltype(Address::ip)>(), *rc::gen::nonZero<std::uint16_t>(), v6};
  if (!v6) std::fill(address.ip.begin() + 4, address.ip.end(), 0);
  RC_ASSERT((Address::parse(address.to_string()) == address));
}

TEST(Address, RefusesWhatIsNotOne) {
  using namespace std::string_view_literals;
  for (const std::string_view text :
       {""sv, ":"sv, "10.0.0.1"sv, "10.0.0.1:"sv, "10.0.0.1:0"sv, "10.0.0.1:65536"sv, "10.0.0.1:-1"sv,
        "10.0.0.1:80 "sv, "10.0.0:80"sv, "10.0.0.256:80"sv, "localhost:80"sv, "::1:80"sv, "[::1]"sv,
        "[]:80"sv, "[:80"sv, "[10.0.0.1]:80"sv, "10.0.0.1\0x:80"sv}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

}  // namespace
}  // namespace framelock
