#include <sstream>

#include "schedule/vouching.h"
#include "sim/schedule/fault_injector.h"
#include "sim/schedule/runs.h"

namespace framelock::schedule::sim {
namespace {

// `A` is a member's newest process, and `a` its oldest.
//   AB    they talk and save, while show time stands still
//   AB+   they also close slots, with commands in them
//   AB?   the ledgers that A sends are lost
//   AB~   no save finishes             AB.  as AB+, but none of B's does
//   !A    restarts                      -a   dies
//   0A    starts on an empty disk       ^A   starts on the member's first disk
//   *A    takes a long lead             >A   its clock jumps ahead
//   AB#   as AB+, for longer than vouching allows
//   AB$   as AB+, but every ledger is lost            A1   one turn
//   =A    its disk is backed up         <A   restarts on that backup, which shows no sign of it
//   &A    restarts on that backup, which is seen to be a copy
constexpr std::array kStories = {
    // A zombie lets in a router that never heard of its replacement.
    "ABC 0A AB !B aBC aBC+ AC aB+ BC AC aB+ AC+",
    // A zombie turns up as the survivor of a cold start.
    "ABC 0A ABC ABC+ AB+ !A 0B -b !C aBC",
    // A disk comes back from two cold starts that nobody else finished.
    "ABC !A !B !C ABC? !A !B !C ABC? 0A -a !B !C ABC ABC+ ^A -a !B !C ABC",
    // A router restarts with another lead, and then one whose clock has run ahead to the horizon.
    "*C ABC ABC+ !C ABC ABC+ >B B !B ABC ABC+ ABC+",
    // A second disk is lost just as the first one's router has joined, if that is allowed.
    "ABC AB+ 0A -a AB AC ABC~ 0B -b !A !C ABC",
    // A disk that hangs never learns that a zombie has been replaced, and is then the only one that could
    // tell.
    "ABC ABC+ 0B ABC. AB+ AB+ 0A -a !C AbC",
    // Two routers would open a generation with no save, and one of them then founds another with the third.
    "ABC ABC+ !A !B AB~ AB~ AB~ B1 !A !C AC AC AC AC+ !A !B AB AB AB",
    // A router is seated by a claim, but promises to a peer's next life before it hears of that.
    "ABC ABC+ !A ABC$ !B AB. B1 B1 B1 AC. AC+ !A !B AB AB AB",
    // Two fast clocks take one disk past the ticks of the next generation.
    "ABC ABC+ >A >C CA. !A AB AB AB AB+ !A !B !C ABC",
    // A disk is put back, and meets a router that was long away. Either may be the one that proposes.
    "ABC ABC+ AC# =A AC+ <A !B AB AB AB AB+",
    "ABC ABC+ BC# =B BC+ <B !A AB AB AB AB+",
    // It is put back to before its partner last heard it.
    "ABC ABC+ =A ABC+ AC+ <A !B AB AB AB AB+",
    // It is put back to when its partner left, but the partner has since had word of the third.
    "ABC ABC+ =A AC# <A !B !C CB? !B AB AB AB AB+",
    // The same, if the word is only of a generation that it has forgotten.
    "ABC ABC+ =A !A !C AC AC AC+ <A !B !C CB? AB AB AB AB+",
    // A disk is put back to when it had only drawn its ticket, and meets one that never saw the era run.
    "ABC =A AC+ <A !B AB AB AB AB+",
    // A disk is lost after the era has recorded its ticket, and before the era has run.
    "ABC 0A -a !B !C ABC ABC+",
    // A copy from just when its partner left would be vouched for, if it kept its ticket.
    "ABC ABC+ ABC =A AC+ &A !B AB AB AB AB+",
};

constexpr int kLeapTicks = 40;

class Story {
 public:
  Story(std::uint64_t seed, std::string text) : text_(std::move(text)), chance_(seed) {}

  RunCounts tell() {
    std::istringstream scenes(text_);
    for (std::string scene; scenes >> scene;) play(scene);
    injector_.require_recovery();
    return RunCounts::of(cluster_);
  }

 private:
  std::vector<ProcessPtr> cast_of(const std::string& scene) const {
    std::vector<ProcessPtr> cast;
    for (const char letter : scene) {
      ProcessPtr found;
      for (const ProcessPtr& process : cluster_.processes()) {
        if (letter == 'A' + process->member || (letter == 'a' + process->member && !found)) found = process;
      }
      if (found) cast.push_back(found);
    }
    return cast;
  }

  void play(const std::string& scene) {
    const std::vector<ProcessPtr> cast = cast_of(scene);
    const int member = cast.front()->member;
    if (scene[0] == '0' || scene[0] == '^') {
      if (!injector_.may_spoil(member)) return;
      cluster_.start(member, scene[0] == '0' ? std::make_shared<Stored>() : first_disks_[member]);
    } else if (scene[0] == '!' || scene[0] == '-') {
      injector_.crash(cast.front(), scene[0] == '!');
    } else if (scene[0] == '=') {
      backups_[member] = *cast.front()->disk;
    } else if (scene[0] == '<' || scene[0] == '&') {
      backups_[member].is_copy = scene[0] == '&';
      cluster_.kill(cast.front());
      cluster_.start(member, std::make_shared<Stored>(backups_[member]));
    } else if (scene[0] == '*') {
      cast.front()->extra_lead = kLeapTicks * rate_.period();
    } else if (scene[0] == '>') {
      cast.front()->clock_error = kLeapTicks * rate_.period();
    } else {
      talk(cast, scene.back());
    }
  }

  void talk(const std::vector<ProcessPtr>& cast, char manner) {
    const bool committing = manner == '+' || manner == '.' || manner == '#' || manner == '$';
    const auto rounds = manner == '#' ? 2 * kVouchingAllowance / hop_ : (manner == '1' ? 1 : 32);
    Hitch hitch = Hitch::kNone;
    if (manner == '?') hitch = Hitch::kFirstsLedgersLost;
    if (manner == '$') hitch = Hitch::kLedgersLost;
    if (manner == '~') hitch = Hitch::kDisksStalled;
    if (manner == '.') hitch = Hitch::kLastsDiskStalled;
    for (int round = 0; round < rounds; ++round) {
      if (committing && round % 4 == 0) Cluster::submit(cluster_.press(), *pick(chance_, cast));
      cluster_.pass(hop_, committing);
      injector_.converse(cast, hitch);
    }
  }

  std::string text_;
  Chance chance_;
  Rate rate_{pick(chance_, {1, 2, 4})};
  Duration hop_ = rate_.period() / 4;
  Cluster cluster_{
      {.rate = rate_, .hops = {hop_, hop_, hop_}, .clocks_mostly_true = std::ranges::count(text_, '>') < 2},
      chance_};
  FaultInjector injector_{cluster_, chance_, false};
  PerMember<Stored> backups_;
  PerMember<Disk> first_disks_{cluster_.home(0).disk, cluster_.home(1).disk, cluster_.home(2).disk};
};

}  // namespace

RunCounts run_story(std::uint64_t seed) { return Story(seed, kStories[seed % kStories.size()]).tell(); }

}  // namespace framelock::schedule::sim
