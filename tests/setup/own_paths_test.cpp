// A machine's own folders and passphrase files, through the versions that rename what they are for.
#include <gtest/gtest-spi.h>

#include "io/record_folder.h"
#include "setup/own_file.h"
#include "show/shows.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock {
namespace {

namespace fs = std::filesystem;

constexpr const char* kShow = R"(
name = "cup"

[[venue]]
name = "v"
address = "10.1.1.1:7000"
[[venue.camera]]
name = "cam"
rtp = "127.0.0.1:5004"
offset_ms = 300
format = "jpeg 64x64"
srt = { url = "srt://10.1.1.1:9000?mode=listener", passphrase_file = "usual.pass" }

[[hub]]
name = "h"
router = [{ address = "10.2.1.1:7000" }, { address = "10.2.1.2:7000" }, { address = "10.2.1.3:7000" }]
receiver = { address = "10.2.1.4:7000" }

[[production]]
name = "p"
[[production.output]]
name = "out"
format = "jpeg 64x64"
hand_off = [{ name = "far", url = "srt://10.3.1.1:9000", port = 6000, passphrase_file = "usual.pass" }]
[[production.record]]
sources = ["out"]
folder = "usual"
port = 6100
)";

class OwnPaths : public testing::Test {
 protected:
  void start(const char* node) {
    own.emplace(scratch / "show.toml", id_of(node), records);
    own->read(version.file);
    show = own->lay_over(version, OwnFile::Moment::kStart);
  }
  void apply(const std::string& from, const std::string& to) {
    version = {.number = version.number + 1,
               .file = pack_show_text(replaced(version.file.text, from, to), &version.file)};
    own->read(version.file);
    show = own->lay_over(version, OwnFile::Moment::kNewVersion);
  }
  void write_own_copy() {
    std::string text = kShow;
    while (text.find("usual") != std::string::npos) text.replace(text.find("usual"), 5, "own");
    scratch.write("show.toml", text);
  }
  void rename_output() {
    version.file.text = replaced(version.file.text, "[\"out\"]", "[\"main\"]");
    apply("name = \"out\"", "name = \"main\"\nid = \"out\"");
  }
  std::map<std::string, fs::path> folders() const {
    std::map<std::string, fs::path> all;
    for (const auto& [id, output] : show->outputs) {
      for (const RecorderConfig& recorder : output.recorders) all[recorder.source] = recorder.folder;
    }
    return all;
  }
  fs::path passphrase_file() const {
    return show->outputs.at(id_of("p/out")).hand_offs.at(0).passphrase_file;
  }

  Scratch scratch;
  RecordFolder records{scratch / "home"};
  Version version{.number = 1, .file = pack_show_text(kShow)};
  std::optional<OwnFile> own;
  ShowPtr show;
};

TEST_F(OwnPaths, OutlastTheRenameOfACamera) {
  write_own_copy();
  start("v");
  apply("name = \"cam\"", "name = \"wide\"\nid = \"cam\"");
  EXPECT_EQ(std::get<RtpSource>(show->cameras.at(id_of("v/cam")).source).srt.value().passphrase_file,
            scratch / "own.pass");
}

TEST_F(OwnPaths, OutlastTheRenameOfAnOutput) {
  write_own_copy();
  start("h/receiver");
  rename_output();
  EXPECT_EQ(folders().at("p/main"), scratch / "own/p/main");
  EXPECT_EQ(passphrase_file(), scratch / "own.pass");
}

TEST_F(OwnPaths, HoldForASourceThatIsAddedToTheTable) {
  write_own_copy();
  start("h/receiver");
  apply("[\"out\"]", "[\"v/cam\", \"out\"]");
  EXPECT_EQ(folders().at("v/cam"), scratch / "own/v/cam");
}

TEST_F(OwnPaths, AreReadFromANoteThatHasThemByName) {
  const OwnNote old{
      .own = {1},
      .values = {{"folder p/out/record", "own/p/out"}, {"passphrase_file p/out/far", "own.pass"}}};
  records.put(std::string(kOwnNoteRecord), encode(old), {});
  start("h/receiver");
  EXPECT_EQ(folders().at("p/out"), scratch / "own/p/out");
  rename_output();
  start("h/receiver");
  EXPECT_EQ(folders().at("p/main"), scratch / "own/p/main");
  EXPECT_EQ(passphrase_file(), scratch / "own.pass");
}

TEST_F(OwnPaths, KnownBugAreLostWhenEverySourceOfTheTableIsAnother) {
  write_own_copy();
  start("h/receiver");
  apply("[\"out\"]", "[\"v/cam\"]");
  const fs::path folder = folders().at("v/cam");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(folder, scratch / "own/v/cam"), "usual");
}

}  // namespace
}  // namespace framelock
