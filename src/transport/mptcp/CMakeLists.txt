add_layer(DEPENDS haul_transport_congestion haul_transport_tcp haul_transport_wire
          TEST_DEPENDS haul_tools_emulator)
