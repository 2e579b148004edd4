// fixtures/version-N is a store as that version wrote it. Every later version must open each one, whole.
// With each release of a new version, add its fixture by running the disabled test with
// --gtest_also_run_disabled_tests. After that, a change that breaks this test is a change of format: raise
// kStoreVersion, and migrate.
#include <gtest/gtest.h>

#include "io/store.h"
#include "migration/origins.h"
#include "schedule/ledger.h"
#include "support/adopt.h"
#include "support/as_run.h"
#include "support/scratch.h"
#include "wire/codec.h"

namespace framelock::schedule {
namespace {

const std::filesystem::path kFixtures = SOURCE_DIR "/tests/store/fixtures";
constexpr int kLastReleasedVersion = 7;
const Id kProduction = id_of("world");
const Id kOutput = id_of("world/out1");
const Id kSplit = id_of("world/out2");
const Id kThird = id_of("world/out3");
/// What the older fixtures' roster comes to.
const Generation kGeneration{.number = 1'300'001, .draw = 113'886};
constexpr FrameNumber kFirst = 90'000'000'000;

Id camera(int number) { return id_of("v1/cam" + std::to_string(number)); }

Command command(std::uint64_t sequence, Action action) {
  return {{"zoë/console", sequence}, "zoë", kFirst, std::move(action)};
}

/// One of each kind of command goes into the snapshot, and one of each into the ticks after it.
std::vector<Command> commands(std::uint64_t sequence, Id output, const std::vector<Id>& cameras) {
  const auto booking = [&](FrameNumber frame) { return Take{{{output, cameras}}, frame, frame, true}; };
  return {command(sequence, Take{{{output, cameras}}}),
          command(sequence + 1, booking(kFirst + 1000)),
          command(sequence + 2, booking(kFirst + 2000)),
          command(sequence + 3, Cancel{{"zoë/console", sequence + 2}}),
          command(sequence + 4, Preview{{{output, cameras}}}),
          command(sequence + 5, Lock{output}),
          command(sequence + 6, booking(kFirst - 1))};
}

const std::vector<Command> kInSnapshot = commands(10, kOutput, {camera(2)});
const std::vector<Command> kInTicks = commands(20, kSplit, {camera(3), camera(4)});
/// In the ticks too: a take of what is on preview, and a cancel by frame.
const std::vector<Command> kSinceVersion3{
    command(30, Preview{{{kThird, {camera(4)}}}}), command(31, Take{{{kThird, {}}}}),
    command(32, Take{{{kThird, {camera(2)}}}, kFirst + 3000, kFirst + 3000, true}),
    command(33, CancelAt{kFirst + 3000, kThird})};

AsRun cut_by_zoe(FrameNumber frame, const std::string& output, std::vector<NameOfTheDay> cameras,
                 std::uint64_t sequence, AsRun::Cause cause) {
  return {Rate{}.capture(frame),    {"world"}, name_of_the_day(output), std::move(cameras), cause, "zoë",
          {"zoë/console", sequence}};
}
const std::vector<AsRun> kAsRun{
    cut_by_zoe(kFirst + 9, "world/out2", {name_of_the_day("v1/cam3"), name_of_the_day("v1/cam4")}, 20,
               AsRun::Cause::kTake),
    cut_by_zoe(kFirst + 5, "world/out1", {name_of_the_day("v1/cam2")}, 10, AsRun::Cause::kExactTake)};

/// Names the cameras and outputs of format 1, whose log had only ids.
Show show_of_the_day() {
  Show show;
  for (const AsRun& cut : kAsRun) {
    show.outputs[cut.output.id].name = cut.output.name;
    for (const auto& [id, name] : cut.sources) show.cameras[id].name = name;
  }
  return show;
}

CommittedTick tick_of(FrameNumber tick, const std::vector<Command>& list, Duration lead) {
  CommandBatch batch{
      adopt_of({{kOutput, {camera(1)}}, {kSplit, {camera(1), camera(2)}}, {kThird, {camera(1)}}}), lead};
  for (const Command& each : list) batch.commands.push_back({each});
  return {tick, {Buffer(), encode(batch), Buffer()}};
}

TEST(StoreFixture, DISABLED_Write) {
  Ledger ledger;
  ledger.begin(kGeneration, kFirst);
  ledger.apply(tick_of(kFirst + 5, kInSnapshot, 30ms));
  const auto folder = kFixtures / ("version-" + std::to_string(kStoreVersion));
  std::filesystem::remove_all(folder);
  std::filesystem::create_directories(folder);
  {
    std::vector<Command> in_ticks = kInTicks;
    in_ticks.insert(in_ticks.end(), kSinceVersion3.begin(), kSinceVersion3.end());
    StoreFile file(folder / "schedule.db");
    file.begin();
    file.add(
        kProduction,
        {{.number = kGeneration.number}, encode(ledger), {encode(tick_of(kFirst + 9, in_ticks, 277ms))}});
    file.commit();
  }
  AsRunFolder(folder / "as-run").add(migration::number_old_rows(kAsRun));
  // The rest is space that has yet to be used.
  std::filesystem::resize_file(folder / "schedule.db", 24 << 10);
}

void expect_commands_in_force(const ScheduleState& state, const std::vector<Command>& list,
                              FrameNumber tick) {
  const auto& [id, cameras] = *changes_of(list.front()).begin();
  const OutputState& output = state.outputs.at(id);
  EXPECT_EQ(output.cuts.size(), 3);
  EXPECT_EQ(output.cuts.at(tick).cameras, cameras);
  EXPECT_EQ(output.cuts.at(kFirst + 1000).id, list[1].id);
  EXPECT_EQ(view_of(state, tick).outputs.at(id).preview, cameras);
  EXPECT_EQ(output.locked_by, "zoë");
  EXPECT_EQ(state.answers.at(key_of(list.front())).frame, tick);
  EXPECT_EQ(state.answers.at(key_of(list.back())).reason, Reason::kTooLate);
}

TEST(StoreFixture, EveryReleasedVersionOpensWhole) {
  for (int version = 1; version <= kLastReleasedVersion; ++version) {
    const Scratch scratch;
    std::filesystem::copy(kFixtures / ("version-" + std::to_string(version)), scratch.path(),
                          std::filesystem::copy_options::recursive);
    const Stored stored = SqliteStore(scratch.path(), real_platform(), show_of_the_day()).load(kProduction);
    const Ledger ledger = Ledger::restore(stored).value();
    EXPECT_EQ(stored.papers, Papers{.number = kGeneration.number});
    ASSERT_EQ(migration::with_origin(ledger.generation, 0), kGeneration);
    EXPECT_EQ(ledger.generation != kGeneration, version <= 4) << "those formats had an origin";
    EXPECT_EQ(ledger.first, kFirst);
    EXPECT_EQ(ledger.next, kFirst + 10);
    EXPECT_EQ(ledger.state.lead, 277ms);
    EXPECT_EQ(ledger.state.answers.size(),
              kInSnapshot.size() + kInTicks.size() + (version >= 3 ? kSinceVersion3.size() : 0));
    if (version >= 3) {
      const auto& [frame, last_cut] = *ledger.state.outputs.at(kThird).cuts.rbegin();
      EXPECT_EQ(frame, kFirst + 9);
      EXPECT_EQ(last_cut.cameras, std::vector{camera(4)});
    }
    expect_commands_in_force(ledger.state, kInSnapshot, kFirst + 5);
    expect_commands_in_force(ledger.state, kInTicks, kFirst + 9);
    auto log = AsRunFolder(scratch.path() / "as-run").read({}).entries;
    // That fixture's key is not of any name and rate.
    for (AsRun& cut : log) cut.production.name = version == 1 ? "world" : cut.production.name;
    EXPECT_EQ(without_numbers(log), kAsRun);
  }
}

}  // namespace
}  // namespace framelock::schedule
