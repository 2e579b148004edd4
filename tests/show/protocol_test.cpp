#include "show/file_parts.h"
#include "show/shows.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(Protocols, PassFromFileToFile) {
  ShowFile file = pack_show_text(small_show());
  EXPECT_EQ(read_show({.file = file})->protocol, kFirstProtocol);
  file.protocol = 2;
  EXPECT_EQ(read_show({.file = pack_show_text(small_show() + "# Edited.\n", &file)})->protocol, 2);
}

TEST(Protocols, SayWhichReleasesCanRunAShow) {
  const Release release{"8.0.0", 2, 3};
  EXPECT_THAT(release.why_unfit(1), Optional(HasSubstr("release 8.0.0 is too new")));
  EXPECT_EQ(release.why_unfit(2), std::nullopt);
  EXPECT_EQ(release.why_unfit(3), std::nullopt);
  EXPECT_THAT(release.why_unfit(4), Optional(HasSubstr("release 8.0.0 is too old")));
}

TEST(Protocols, KeepTheSignatureOfALaterReleasesFile) {
  const Buffer field_100{0xa0, 0x06, 42};
  const SigningKey key;
  const std::vector<std::function<UnknownFields&(ShowFile&)>> places{
      [](ShowFile & file) -> auto& {return file.unknown;
}
, [](ShowFile& file) -> auto& { return file.pins.unknown; }
, [](ShowFile& file) -> auto& { return file.approval.unknown; }
};  // namespace
for (const auto& place : places) {
  ShowFile later = pack_show_text(small_show());
  place(later).bytes = field_100;
  sign(later, {}, key);
  const Buffer sent = encode(later);
  ASSERT_NE(std::search(sent.begin(), sent.end(), field_100.begin(), field_100.end()), sent.end());

  Parts parts;
  const FileListing listing = take_apart(decode<ShowFile>(sent).value(), parts);
  ShowFile passed_on = assemble(decode<FileListing>(encode(listing)).value(), parts).value();
  EXPECT_EQ(encode(passed_on), sent);
  EXPECT_TRUE(is_approved(passed_on, {}, key.public_key()));
  place(passed_on).bytes.clear();
  EXPECT_FALSE(is_approved(passed_on, {}, key.public_key()));
}
}  // namespace framelock

}  // namespace
}  // namespace framelock
