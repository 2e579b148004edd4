#include "io/time_note.h"

#include <gtest/gtest.h>

#include "show/private_file.h"
#include "show/setting.h"
#include "support/scratch.h"

namespace framelock {
namespace {

TEST(TimeNote, GivesBackOnlyAProvenTimeOfThisNodeAndBoot) {
  const Scratch scratch;
  const Show show;
  const auto note = [&](Id node = Id{1}) { return TimeNote(scratch.path(), show, node); };
  Timebase time{true, 1, MonoTime(5s), ShowTime(1'800'000'000s), 20e-6, 100us};
  note().follow(time);
  EXPECT_FALSE(note().read().locked);
  time.is_proven = true;
  note().follow(time);
  EXPECT_TRUE(note().read().is_proven);
  EXPECT_EQ(note().read().show(MonoTime(65s)), time.show(MonoTime(65s)));
  EXPECT_FALSE(note(Id{2}).read().is_proven);

  const std::filesystem::path file = *std::filesystem::directory_iterator(scratch.path());
  std::string text = read_text_file(file);
  text.at(text.find('-')) = '+';  // In the boot's id.
  write_private_file(file, text);
  EXPECT_FALSE(note().read().is_proven);
}

}  // namespace
}  // namespace framelock
