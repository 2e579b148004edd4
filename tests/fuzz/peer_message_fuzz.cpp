// The nodes of a show with twins, sound and a fallback send each other messages that decode, and make no
// sense. Subscriptions and reports have media_message_fuzz.cpp, and the schedule schedule_report_fuzz.cpp.
#include "access/pages.h"
#include "access/token_sync.h"
#include "as_run/message.h"
#include "catalogue/messages.h"
#include "fuzz/inventor.h"
#include "fuzz/tiny_show.h"
#include "media/allowance.h"
#include "media/receipt.h"
#include "media/subscription.h"
#include "node/air.h"
#include "node/heard.h"
#include "node/reach.h"
#include "node/votes.h"
#include "router/fallback_watch.h"
#include "router/production/cold_takes.h"
#include "router/push_orders.h"
#include "schedule/lease_messages.h"
#include "schedule/testimony.h"
#include "schedule/view.h"
#include "show/worker_placement.h"

namespace framelock {
namespace {

struct Form {
  Topic topic;
  Buffer (*invent)(Inventor&);
};

template <class Body>
Form form(Topic topic) {
  return {topic, [](Inventor& inventor) { return encode(inventor.make<Body>()); }};
}

void fuzz(Draws draws) {
  TinyShow air(kTwinsAndSound);
  Inventor inventor(draws, *air.show, air.world.now());
  for (int left = 100; !draws.empty() && left > 0 && air.cluster.exits.empty(); --left) {
    const auto [topic, invent] = draws.one_of({
        form<TwinNews>(Topic::kTwinNews),
        form<AsRunMessage>(Topic::kAsRun),
        form<TokenMessage>(Topic::kTokens),
        form<LeaseMessage>(Topic::kLease),
        form<HolderMessage>(Topic::kHolder),
        form<Id>(Topic::kSilentLeg),
        form<WorkerPlacement>(Topic::kPlacement),
        form<std::vector<Receipt>>(Topic::kReceipts),
        form<Allowances>(Topic::kAllowances),
        form<SightingsMessage>(Topic::kSightings),
        form<VersionRequest>(Topic::kVersionRequest),
        form<VersionListing>(Topic::kVersion),
        form<PartRequest>(Topic::kPartRequest),
        form<PartPiece>(Topic::kPart),
        form<ApplyRequest>(Topic::kApply),
        form<ApplyReply>(Topic::kApplyAnswer),
        form<AdoptionRequest>(Topic::kAdoptionRequest),
        form<AdoptionReply>(Topic::kAdoption),
        form<PushOrderList>(Topic::kPushOrders),
        form<InHandMessage>(Topic::kInHand),
        form<MonoTime>(Topic::kAirRequest),
        form<AirReport>(Topic::kAir),
        form<ReachRequest>(Topic::kReachRequest),
        form<Reach>(Topic::kReach),
        form<SoundRequest>(Topic::kSoundRequest),
        form<SoundReport>(Topic::kSound),
        form<PageMessage>(Topic::kPages),
        form<Submission>(Topic::kCommand),
        form<Replies>(Topic::kAnswer),
        form<ViewRequest>(Topic::kWatch),
        form<ViewMessage>(Topic::kView),
        form<schedule::Inquiry>(Topic::kInquiry),
        form<schedule::Testimony>(Topic::kTestimony),
        form<VoteRequest>(Topic::kVoteRequest),
        form<Votes>(Topic::kVotes),
    });
    const Buffer body = invent(inventor);
    // To every node, since few would pay it heed.
    Node* sender = air.draw_machine(draws).node();
    for (const auto& [id, node] : air.show->nodes) {
      if (id != sender->self().id)
        sender->post([=, to = id, about = topic](MonoTime now) { sender->send_bytes(now, to, about, body); });
    }
    air.world.run_for(draws.byte() % 8 * 1ms);
  }
  air.settle();
}

}  // namespace
}  // namespace framelock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  framelock::fuzz(framelock::Draws({data, size}));
  return 0;
}
