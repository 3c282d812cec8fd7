#include "protocol/ask_once.testing.h"

#include "system/asio_loop.h"

namespace seamgrid {

wire::Response ask_once(const Address& address, const TlsContext& tls, const wire::Hello& hello,
                        wire::Request::Body request, Duration timeout, Duration silence) {
  AsioLoop loop;
  TcpNetwork network(loop.io(), tls);
  wire::Response result;
  const ModelTransfer transfer(loop, network, {address, hello, timeout, silence}, std::move(request),
                               [&](wire::Response response) {
                                 result = std::move(response);
                                 loop.stop();
                               });
  loop.run();
  return result;
}

}  // namespace seamgrid
