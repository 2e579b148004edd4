// as_run_month FOLDER: fills FOLDER with 30 days of Kestrel's cuts, up to now, and times what a router does
// with them. Give it a router's `as-run` folder to try a show on a full log.
#include <fmt/core.h>

#include <random>

#include "drill/faults/fault_layer.h"
#include "io/as_run_folder.h"

namespace framelock {
namespace {

constexpr Duration kBetweenCuts = Duration(1min) / 400;

NameOfTheDay named(const std::string& name) { return {id_of(name), name}; }

/// Each of 60 operators keeps to one output, and opens a new console each hour.
std::vector<AsRun> cuts_in(ShowTime from, Duration span) {
  static std::array<RowNumber, 3> numbered{};
  std::minstd_rand dice(from.time_since_epoch() / 1s);
  std::vector<AsRun> cuts;
  for (ShowTime time = from; time < from + span; time += kBetweenCuts) {
    const auto member = dice() % 60;
    const std::string production = fmt::format("feed{}", member % 3);
    const std::string name = fmt::format("operator{}", member);
    cuts.push_back(
        {.time = Rate{}.capture(Rate{}.frame_at(time)),
         .production = {production, {}, {id_of("london/r1"), id_of("london/r2"), id_of("london/r3")}},
         .output = named(fmt::format("{}/out{}", production, member % 10)),
         .sources = {named(fmt::format("v{}/cam{}", dice() % 8, dice() % 24))},
         .operator_name = name,
         .id = {fmt::format("{}/console-{:08x}", name, time.time_since_epoch() / 1h),
                static_cast<std::uint64_t>(time.time_since_epoch() / 1us)},
         .volume = VolumeId{member % 3 + 1},
         .number = ++numbered.at(member % 3)});
  }
  return cuts;
}

void timed(std::string_view what, const std::function<void()>& work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  fmt::print("{:<52}{:>10.1f} ms\n", what, to_ms(std::chrono::steady_clock::now() - began));
}

void time_reading(AsRunFolder& log, std::string_view what, const AsRunSearch& search) {
  std::size_t cuts = 0;
  timed(what, [&] {
    AsRunQuery query{search};
    do {
      const AsRunPage page = log.read(query);
      cuts += page.entries.size();
      query.after = page.reached;
    } while (query.after);
  });
  fmt::print("  {} cuts\n", cuts);
}

void run(const std::filesystem::path& folder) {
  const ShowTime now = true_time();
  std::optional<AsRunFolder> log(folder);
  timed("write 30 days, an hour at a time", [&] {
    for (ShowTime hour = now - 30 * 24h; hour < now; hour += 1h) log->add(cuts_in(hour, 1h));
  });
  timed("start", [&] { log.emplace(folder).survey(); });
  timed("save two seconds", [&] { log->add(cuts_in(now, 2s)); });
  timed("the newest page", [&] { log->read({}); });
  timed("a page from 20 days ago", [&] { log->read({{.until = now - 20 * 24h}}); });
  timed("the newest page of one camera", [&] { log->read({{.sources = {named("v3/cam7")}}}); });
  const AsRunSearch nothing{.outputs = {named("feed1/out1")}, .operators = {"operator2"}};
  timed("one step of a search that finds nothing", [&] { log->read({nothing}); });
  time_reading(*log, "all of that search", nothing);
  time_reading(*log, "search for a name that was never used", {.operators = {"nobody"}});
  time_reading(*log, "read everything", {});
  timed("a range to copy from 15 days ago", [&] { log->read_range(RowRange{VolumeId{1}, 1, 2'880'000}); });
  timed("scrub an hour", [&] { log->scrub(); });
  std::uintmax_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) bytes += file.file_size();
  fmt::print("{} MB on disk\n", bytes / 1'000'000);
}

}  // namespace
}  // namespace framelock

int main(int argc, char** argv) try {
  if (argc != 2) throw std::runtime_error("usage: as_run_month FOLDER");
  framelock::run(argv[1]);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
