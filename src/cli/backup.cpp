// The commands that copy the whole show's state from its routers, and back: backup and restore.
#include <fmt/format.h>

#include <thread>

#include "backup/file.h"
#include "backup/gather.h"
#include "cli/amend.h"
#include "cli/commands.h"
#include "cli/spread.h"
#include "desk/api/reports.h"
#include "desk/start_orders.h"
#include "io/platform.h"
#include "schedule/ledger.h"
#include "show/input_error.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using backup::Contents;
using nlohmann::json;

/// Who answers, and who holds each production.
struct Roll {
  explicit Roll(const DeskClient& desk) {
    const json status = json::parse(desk.get("/v1/status?metric=seat&metric=seat_wanted").body);
    for (const json& node : status["nodes"]) {
      if (node["role"] == "router" && node["up"]) routers.insert(node["name"].get<std::string>());
      if (node["role"] == "router" || node["role"] == "desk")
        has_version |= node["version"].is_number() && node["version"] > 0;
      has_blank_router |= node["role"] == "router" && node["version"] == 0;
      for (const json& metric : node["metrics"])
        seats[metric["labels"]["production"]].insert(metric["labels"]["router"].get<std::string>());
    }
  }

  std::set<std::string> routers;
  bool has_version = false;                            ///< Any router or desk has.
  bool has_blank_router = false;                       ///< One that answers has no version.
  std::map<std::string, std::set<std::string>> seats;  ///< By production: those that have one, or are to.
};

/// It takes no more than 8 Mbit/s of the show's links, and keeps within a token's allowance.
backup::Answer ask(const DeskClient& desk, Id router, const backup::Question& question) {
  const Buffer body = encode(backup::Envelope{.router = router, .contents = encode(question)});
  const Buffer bytes = desk.exchange("/v1/backup", body);
  std::this_thread::sleep_for(1ms + (body.size() + bytes.size()) * 1us);
  std::optional<backup::Answer> answer = decode<backup::Answer>(bytes);
  if (!answer) throw InputError("its answer makes no sense");
  if (!answer->refusal.empty()) throw InputError(answer->refusal);
  return *std::move(answer);
}

void describe(const Contents& contents) {
  const Version& version = contents.version;
  if (const auto cause = this_release().why_unfit(protocol_of(version.file))) throw InputError(*cause);
  std::size_t bookings = 0;
  std::size_t locks = 0;
  for (const auto& [id, stored] : contents.schedules) {
    const ScheduleState state = schedule::Ledger::restore(stored).value_or(schedule::Ledger{}).state;
    bookings += count_bookings(state);
    for (const auto& output : state.outputs) locks += output.second.locked_by.empty() ? 0 : 1;
  }
  fmt::print(
      "The backup of {} has version {} of show {}, and:\n  schedules: {}\n  bookings: {}\n  locks: {}\n"
      "  rows of the as-run log: {}\n  operators with pages: {}\n  tokens: {}\n",
      utc_text(contents.taken_at), version.number, to_string(version.show), contents.schedules.size(),
      bookings, locks, contents.rows, contents.pages.size(), contents.tokens.grants.size());
  if (!contents.lacks.empty()) fmt::print("It may LACK:\n  {}\n", fmt::join(contents.lacks, "\n  "));
}

Contents take_backup(const DeskClient& desk, const backup::TakeRows& take_rows) {
  const auto [version, is_confirmed] = version_at(desk);
  if (const auto cause = this_release().why_unfit(protocol_of(version.file))) throw InputError(*cause);
  const ShowPtr show = read_show(version);
  const Roll roll(desk);
  const auto ask_router = [&](Id router, const backup::Question& question) -> std::optional<backup::Answer> {
    try {
      if (!roll.routers.contains(show->name_of(router))) throw InputError("it does not answer");
      return ask(desk, router, question);
    } catch (const InputError& error) {
      fmt::print(stderr, "Going on without {}: {}\n", show->name_of(router), error.what());
      return std::nullopt;
    }
  };
  Contents contents = backup::gather(real_platform().wall(), version, ask_router, take_rows);
  if (!is_confirmed)
    contents.lacks.emplace_back("a later version of the show, since this desk reaches no running catalogue");
  return contents;
}

/// Gives the routers a backup's parts, and starts each production that is off air.
class Restorer {
 public:
  Restorer(const DeskClient& desk, const Contents& contents)
      : desk_(desk), contents_(contents), key_(key_beside(desk)), then_(read_show(contents.version)) {
    if (key_.id != contents.version.show) {
      throw InputError(fmt::format("the backup is of show {}, and the key here is that of show {}",
                                   to_string(contents.version.show), to_string(key_.id)));
    }
  }

  /// A version that has survived stays, since it is the later.
  void restore_version() {
    if (Roll(desk_).has_version) {
      order_catalogue_if_it_waits(desk_, "");
      // A router takes no part until it has the version, which may only now be on its way.
      const Version version = version_at(desk_).first;
      if (Roll(desk_).has_blank_router) print_spread(desk_, version.number, *read_show(version), nullptr);
    } else {
      fmt::print("No router or desk has a version of the show, so the backup's is put in force.\n");
      Version lost = contents_.version;
      lost.number = highest_version(desk_, lost.number);
      amend(desk_, lost, lost.file, {.orders_catalogue = true, .is_forced = true});
    }
    show_ = read_show(version_at(desk_).first);
    roll_.emplace(desk_);
  }

  void restore_access() {
    for (const auto& [id, node] : show_->nodes) {
      if (!roll_->routers.contains(node.name)) continue;
      send(id, {.tokens = contents_.tokens});
      backup::Parcel parcel;
      for (const auto& [file, book] : contents_.pages) {
        parcel.pages[file] = book;
        if (parcel.pages.size() == kBooksInAParcel) send(id, std::exchange(parcel, {}));
      }
      send(id, parcel);
    }
  }

  void restore_schedules() {
    std::map<Id, backup::Parcel> logs;
    for (const auto& [id, volume] : contents_.volumes) {
      for (const Id router : keepers_of(volume)) logs[router].volumes[id] = volume;
    }
    for (const auto& [router, parcel] : logs) send(router, parcel);

    const std::set<std::string> live = live_productions();
    std::set<std::string> waiting;
    for (const Id id : show_->production_order) {
      const Production& production = show_->productions.at(id);
      if (live.contains(production.name)) {
        fmt::print("{} is live, and is left as it is\n", production.name);
      } else if (hand_over(production)) {
        waiting.insert(production.name);
      }
    }
    has_started_ = !waiting.empty();
    start(waiting);
  }

  void restore_rows(const std::vector<AsRun>& rows) {
    const Volume* volume = rows.empty() ? nullptr : lookup(contents_.volumes, rows.front().volume);
    for (const Id router : volume != nullptr ? keepers_of(*volume) : show_->wanted_catalogue)
      send(router, {.rows = rows});
  }

  const std::vector<std::string>& failures() const { return failures_; }
  bool has_started() const { return has_started_; }

 private:
  static constexpr std::size_t kBooksInAParcel = 16;

  Routers keepers_of(const Volume& volume) const {
    const Production* production = lookup_named(show_->productions, volume.production);
    return production == nullptr || is_past(*show_, volume) ? show_->wanted_catalogue : production->wanted;
  }

  /// A router that has once failed is given nothing more.
  bool send(Id router, backup::Parcel parcel) try {
    if (failed_.contains(router)) return false;
    if (!roll_->routers.contains(show_->name_of(router))) throw InputError("it does not answer");
    parcel.show = key_.id;
    const Buffer bytes = encode(parcel);
    ask(desk_, router, backup::SignedParcel{bytes, key_.key.sign(bytes)});
    return true;
  } catch (const InputError& error) {
    failed_.insert(router);
    failures_.push_back(fmt::format("{} has not taken its part: {}", show_->name_of(router), error.what()));
    return false;
  }

  /// Whether it may be ordered to start. It may not while a silent router could have a later schedule.
  bool hand_over(const Production& production) {
    const schedule::Stored* stored = lookup(contents_.schedules, production.id);
    if (stored == nullptr || then_->productions.at(production.id).added != production.added) {
      failures_.push_back(
          fmt::format("{0} is not in the backup; `framelock start {0}` starts it", production.name));
      return false;
    }
    bool is_ready = std::ranges::includes(roll_->routers, roll_->seats[production.name]);
    for (const Id router : production.wanted)
      is_ready &= send(router, {.schedules = {{production.id, *stored}}});
    if (!is_ready) {
      failures_.push_back(fmt::format(
          "{0} waits for its routers; `framelock start {0}` starts it without one", production.name));
    }
    return is_ready;
  }

  std::set<std::string> live_productions() const {
    const json outputs = json::parse(desk_.get("/v1/outputs").body);
    std::set<std::string> live;
    for (const json& production : outputs.at("productions")) {
      if (production.at("live") == true) live.insert(production.at("name").get<std::string>());
    }
    return live;
  }

  /// All at once, since each is off air until it has started.
  void start(std::set<std::string> waiting) {
    for (const std::string& name : waiting) desk_.post("/v1/starts", {{"production", name}});
    const MonoTime deadline = real_platform().now() + 2 * StartOrders::kLife;
    while (!waiting.empty() && real_platform().now() < deadline) {
      std::this_thread::sleep_for(250ms);
      for (const std::string& name : live_productions()) {
        if (waiting.erase(name) > 0) fmt::print("{} is live\n", name);
      }
      std::fflush(stdout);
    }
    for (const std::string& name : waiting)
      failures_.push_back(fmt::format("{} has not started; `framelock status` says why", name));
  }

  const DeskClient& desk_;
  const Contents& contents_;
  ShowKey key_;
  ShowPtr then_;  ///< As in the backup.
  ShowPtr show_;  ///< In force.
  std::optional<Roll> roll_;
  bool has_started_ = false;  ///< It has ordered a production to start.
  std::set<Id> failed_;
  std::vector<std::string> failures_;
};

/// The log comes last, since it may be long, and the air does not wait for it.
void restore(const DeskClient& desk, const std::filesystem::path& file) {
  const Contents contents = backup::read_file(file);
  describe(contents);
  Restorer restorer(desk, contents);
  restorer.restore_version();
  restorer.restore_access();
  restorer.restore_schedules();
  backup::read_file(file, std::bind_front(&Restorer::restore_rows, &restorer));
  if (restorer.has_started()) {
    fmt::print(
        "Cuts made after the backup may be lost, so `framelock as-run` calls an export incomplete if it "
        "covers "
        "the time from the backup until now. Give it --until or --since.\n");
  }
  if (restorer.failures().empty())
    return fmt::print("All of the backup is restored. Check each output and booking.\n");
  fmt::print("It is restored only in part. Mend these, and run it again:\n  {}\n",
             fmt::join(restorer.failures(), "\n  "));
  throw CLI::RuntimeError(1);
}

}  // namespace

void add_backup(CLI::App& app) {
  auto* command =
      app.add_subcommand("backup", "Copy every production's schedule and log, pages and tokens to a file");
  const CLI::Option* file = command->add_option("FILE", "A new file")->required();
  const CLI::Option* check =
      command->add_flag("--check")->description("Only read the file, and say what it has and lacks");
  command->callback([=, desk = std::make_shared<DeskClient>(*command)] {
    const auto path = file->as<std::string>();
    const Contents contents = check->count() > 0
                                  ? backup::read_file(path)
                                  : backup::write_file(path, std::bind_front(take_backup, std::cref(*desk)));
    describe(contents);
    if (!contents.lacks.empty()) throw CLI::RuntimeError(1);
    fmt::print("It is whole. A restore also needs the secrets folder, which is not in it.\n");
  });
}

void add_restore(CLI::App& app) {
  auto* command = app.add_subcommand(
      "restore", "Give routers what they have lost from a backup, and start what is off air");
  const CLI::Option* file = command->add_option("FILE", "The backup")->required();
  command->callback(
      [=, desk = std::make_shared<DeskClient>(*command)] { restore(*desk, file->as<std::string>()); });
}

}  // namespace framelock
