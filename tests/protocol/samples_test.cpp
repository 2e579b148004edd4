#include "protocol/samples.h"

#include <gmock/gmock.h>

#include <fstream>

#include "access/token_sync.h"
#include "as_run/message.h"
#include "backup/contents.h"
#include "catalogue/messages.h"
#include "catalogue/seating.h"
#include "incident/fact_sync.h"
#include "incident/path_history.h"
#include "link/packet.h"
#include "media/allowance.h"
#include "media/keepalive.h"
#include "media/nack.h"
#include "media/receipt.h"
#include "media/receiver_report.h"
#include "media/replica_word.h"
#include "media/subscription.h"
#include "node/air.h"
#include "node/heard.h"
#include "node/reach.h"
#include "receiver/twin_agreement.h"
#include "router/carrier/messages.h"
#include "router/fallback_watch.h"
#include "router/production/cold_takes.h"
#include "router/push_orders.h"
#include "router/seat_calls.h"
#include "schedule/lease_messages.h"
#include "schedule/ledger.h"
#include "schedule/testimony.h"
#include "show/placing/worker_placement.h"
#include "tally/mixer_tally.h"
#include "tally/venue_share.h"
#include "venue/twins/twin_link.h"

namespace framelock {
namespace {

constexpr const char* kFile = SOURCE_DIR "/tests/protocol/samples.txt";

std::set<std::string> present_samples() {
  samples::Lines lines;
  lines.add_packed<Contents, Keepalive, Nack, ReplicaWord, TwinNote, Dispatch>();
  lines.add<CutsRequest, CutsMessage, DutyRequest, DutyWord>();
  lines.add<Status, FactMessage, LinkHistory, AirReport, Reach, SoundRequest, SoundReport>();
  lines.add<Subscriptions, SourceStatus, TwinNews, ReceiverReport, Receipt, Allowances, WorkerPlacement,
            PushOrderList>();
  lines.add<schedule::Report, schedule::Inquiry, schedule::Testimony, Submission, Replies, ViewRequest,
            ViewMessage, LeaseMessage, HolderMessage, SightingsMessage, InHandMessage, SeatCall, SeatAnswer,
            SeatingTable>();
  lines.add<VersionListing, PartPiece, ApplyReply, FoundingRequest, FoundingReply, EraRequest, EraReply,
            AdoptionReply>();
  lines.add<TallyRequest, TallyReport, MixerTally, AsRunMessage, TokenMessage, PageMessage>();
  lines.add<backup::Envelope, backup::Question, backup::Answer, backup::Parcel, backup::Contents>();
  lines.add<schedule::Ledger, schedule::CommittedTick, CommandBatch, PacketKind>();

  const PacketHeader header{.kind = PacketKind::kOutput,
                            .frame_high = 2,
                            .frame_low = 3,
                            .session = 4,
                            .counter = 5,
                            .dealt_to = 6,
                            .sender = Id{7},
                            .flow = Id{8},
                            .index = 9,
                            .scan = 10,
                            .frame_bytes = 11,
                            .version = 12,
                            .sent_us = 13};
  lines.add_line("PacketHeader", {reinterpret_cast<const std::uint8_t*>(&header), sizeof header});
  return lines.all();
}

/// See docs/internals/protocols.md before you write them again.
TEST(Samples, KeepTheirBytes) {
  const std::set<std::string> present = present_samples();
  if (std::getenv("WRITE_SAMPLES") != nullptr)  // NOLINT(concurrency-mt-unsafe): one thread.
    std::ofstream(kFile) << fmt::format("{}\n", fmt::join(present, "\n"));
  std::ifstream stored(kFile);
  std::size_t count = 0;
  for (std::string line; std::getline(stored, line); ++count)
    EXPECT_TRUE(present.contains(line))
        << "An earlier release would misread this one, or be misread: " << line;
  EXPECT_GT(count, 500);
}

namespace released {
struct Note {
  bool is_sure;
  bool is_late;
};
}  // namespace released
namespace grown {
struct Note {
  bool is_sure;
  bool is_late;
  bool is_new;
};
}  // namespace grown
namespace shifted {
struct Note {
  bool is_sure;
  bool is_new;
  bool is_late;
};
}  // namespace shifted

template <class T>
std::set<std::string> members_of() {
  samples::Lines lines;
  lines.add<T>();
  std::set<std::string> members;
  for (const std::string& line : lines.all()) members.insert(line.substr(line.find('.')));
  return members;
}

TEST(Samples, AllowAMemberOnlyAtTheEnd) {
  EXPECT_THAT(members_of<released::Note>(), testing::ElementsAre(".is_late 1001", ".is_sure 0801"));
  EXPECT_THAT(members_of<grown::Note>(), testing::IsSupersetOf(members_of<released::Note>()));
  EXPECT_THAT(members_of<shifted::Note>(), testing::Contains(".is_late 1801"));
}

}  // namespace
}  // namespace framelock
